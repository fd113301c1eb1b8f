# A replica forgot writes beyond 64 gaps

**Found by** an independent tester of replication (a model).

**How it showed.** Two members restarted in turns 70 times before their catch-up ran. The third member's disk was then
lost. The other two held every write between them, but the volume stayed unavailable, and a salvage lost blocks.

**Cause.** To bound its metadata, a replica joined its two oldest gaps, on the grounds that a larger gap only causes more
copying. It also disowns the writes between them, of which this replica may be the second copy.

| Option | Result |
|---|---|
| A higher limit | Moves the bug |
| Refuse the 65th gap | Only members got grants, so the replica could never catch up |
| Refuse it, and backfill the replica while it is retained | Chosen |

**Fix.** A replica refuses a prepare that needs a 65th gap, and the planner does not propose one. Such a replica is a
destination and a source of backfills without being a member. A pass from a partial source can split gaps, so at the limit
it removes only the intervals that split none. That always leaves a way out: some holder covers the first index of a gap.

**Cost.** While recovery is paused or short of budget, such a replica stays out of its chain. A leader of 0.2.0 gives it no
grant, so it waits for the upgrade of the config replicas.

**Tests.** `GapLimitTest` in `sim/cluster/replica_limits_test.cc`, and `test_gap_limit.py`. The latter required every
restart to end in a rejoin while recovery is paused. It now stops restarting at the first refusal beyond 64 gaps, and makes
the same check of the data.

**In the simulator.** Seeds with ample space now draw a limit of 1, 2 or 64 gaps, and of 2, 3 or 8 members in a merge. That
found a wait without an end in the first version of this fix: a member on an old disk refused its prepare, and the scheduler
gave no grant to a volume whose change kept failing. Any replica at the limit that is not active now gets one, also during a
change. On full disks a replica at the limit cannot catch up, so its volume may wait for capacity; 2 of about 800 such seeds
stalled at a lowered bound, and those seeds keep the real ones.
