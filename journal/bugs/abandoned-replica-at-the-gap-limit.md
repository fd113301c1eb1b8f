# A replica of an abandoned change kept the only spare server out of its chain

**Found by** the simulator, in seed 10088019 at `39707b4`, which drew a limit of one gap.

**How it showed.** Two of three members were down. `volume confirm` started a change with the fourth server as a temporary member, and a
closed connection abandoned it after that server had prepared. No further change started, also after recovery was resumed.

**Cause.** The prepare had left an unrecorded replica with one gap. Placement refused any server whose replica is at the gap limit. Such a
replica gets a backfill only if it is a member or retained, and is deleted only beside two copies.

**Fix.** It may be a temporary member unless a reachable member has a later index, because only then does the prepare need another gap.
A new copy still avoids it.

**One that is behind** still kept its server out, which a scripted case then showed. It is now backfilled like a retained one, while the volume has one copy and either no second member or no server for a new copy.
Deleting it instead would break the rule that a replica is deleted only beside two copies.

**Cost.** Writes wait until one of its gaps is closed, under the budget. If that is its first gap, this is a copy of the volume.

**Tests.** `AbandonedReplicaTest` in `sim/cluster/replica_limits_test.cc`.
