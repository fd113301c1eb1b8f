# Two old disks beside a blank one were accepted

**Found by** code review of the witness rule, and shown on real processes.

**How it showed.** After a power loss of the zone, two members returned on old copies of their disks and the third on a blank
one. The volume served the old data without an operator.

**Cause.** Only the leader's memory held a later commit index, and only if a member had happened to report one.

**Fix.** The leader asks the head of each volume that gateways report as written for its commit index, and stores it in the
volume's record. Witnesses below that index wait for `volume confirm`.

Indexes in the gateways' replies were rejected: a power loss erases them too. Always waiting for the operator was rejected,
because a power loss with one lost disk must end by itself.

**Cost.** Up to 100 status requests and one background commit of 100 records each second.

**Second fix.** The index is about 3 s old, plus 1 s for each 100 volumes that are being written, and does not advance in a
config outage. A later code review saw that a gateway which keeps running knows more, and its guests are the ones that would see
their writes revert. A write's acknowledgement now carries its log index. Before the leader accepts witnesses that have all restarted,
even three, it asks the volume's gateways, and stores an index that the witnesses lack.

| Option | Why not |
|---|---|
| Gateways report the index when it changes | Up to one message entry for each written volume and second, for a rare event |
| They report it with a stall | The scheduler changes an idle volume's chain without one |
| Wait for every gateway | A power loss with one lost host must end by itself |

**Its cost.** One round trip for a chain whose members have all restarted. Up to 3 s if one of its gateways hangs or is down, or if any gateway
is down and the leader is that new. The first version did not wait for a session's gateway that was reconnecting to an older leader,
which an independent tester of the change (a model) found. Gateways and servers of 0.2.0 supply no index.

**What remains, and cannot be fixed.** Take a zone that loses power at time T, and one that goes on writing in a config outage,
loses power, and gets its disks from T back. If the writer's gateway has stopped in both, every disk and every process is the same
in the two. The first must resume by itself, so the second does too. Only a durable record outside the chain before each
acknowledgement would tell them apart, and that is a fourth copy of every write's index on the critical path, which a config outage
would stall. Waiting for `volume confirm` in both gives the operator no more evidence than the leader has.

**Test.** `test_two_old_disks_beside_a_blank_one_are_not_accepted_automatically` in
`tests/system/replication/test_old_disks.py`. [Freshness stamps](../design/freshness-stamps.md) have since replaced the recorded index.
`test_running_gateway_reveals_old_disks` there and `sim/cluster/commit_query_test.cc` show the second fix.
