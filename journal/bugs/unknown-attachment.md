# `volume delete` removed a running machine's disk without `--force`

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** After 16 readers had evicted its session and its gateway restarted, and after an election while its
gateway and chain were down.

**Cause.** A restarted gateway opened no session without a connection, and a leader without a report took the volume
for detached.

**Fix.** The gateway opens the session of every client that it expects. The leader refuses until a member has reported
from the current epoch.

**Cost.** A volume whose whole chain has been down since the last election needs `--force`.

[evicted-attachment.md](evicted-attachment.md) covers an evicted session whose gateway is down.

**Test.** `tests/system/ownership/test_evicted_vm_is_detached.py` and `test_delete_guard_after_leader_change.py`.
