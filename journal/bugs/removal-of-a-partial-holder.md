# `server remove` gave up the only copy of writes without `--force`

**Found by** an independent tester of replication (a model).

**How it showed.** During a merge, the temporary member alone held the last acknowledged writes. `server remove` accepted it.

**Cause.** Both guards of the command looked only at full members.

**Fix.** The command also needs `--force` if the server's replica covers an index that no other intact disk is known to cover.
A replica that this leader has not heard of may hold anything, and proves nothing for another.

**Test.** `test_remove_refuses_only_holder_of_acknowledged_writes` in `test_salvage_report.py`.
