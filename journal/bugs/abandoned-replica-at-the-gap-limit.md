# A replica of an abandoned change kept the only spare server out of its chain

**Found by** the simulator, in seed 10088019 at `39707b4`, which drew a limit of one gap.

**How it showed.** Two of three members were down. `volume confirm` started a change with the fourth server as a temporary member, and a
closed connection abandoned it after that server had prepared. No further change started, also after recovery was resumed.

**Cause.** The prepare had left an unrecorded replica with one gap. Placement refused any server whose replica is at the gap limit. Such a
replica gets a backfill only if it is a member or retained, and is deleted only beside two copies.

**Fix.** It may be a temporary member unless a reachable member has a later index, because only then does the prepare need another gap.
A new copy still avoids it.

**What remains.** An unrecorded replica that is at the limit and behind still waits for a second copy. With the real limit that takes 64 gaps on
a replica that the record does not list. No seed has shown it.

**Test.** `ReplicaOfAnAbandonedChangeAtTheGapLimitJoinsIfItNeedsNoFurtherGap` in `sim/cluster/replica_limits_test.cc`.
