# Two failing seeds that were the simulator's own faults

**Found by** 400,000 new seeds on `c874eb1`, and an earlier campaign on `f965271`.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 7300211969 | A simulated process accepted connections from its start, and dropped their messages until its store had opened. A real server listens only then. | A transport without a handler refuses connections. | `ProcessWithoutAHandlerRefusesConnections` |
| 11109275 | A joining replica exists, empty and without gaps, before it has prepared. The oracle took it for an intact copy of every block, and so allowed no EIO. | The oracle skips replicas that have prepared no epoch. | `JoiningReplicaThatHasNotPreparedIsNoIntactCopy` |

The first fix changes every history, so these seeds no longer replay. The tests script the causes.
