# A cut-off config follower said that a volume did not exist

**Found by** an independent tester of the clients (a model).

**How it showed.** A gateway and one config host were cut off from the other two. QEMU was told that a volume created meanwhile
"does not exist", even by its pinned name, which an orchestrator takes for a deletion. `nbdinfo --list` succeeded without it.

**Cause.** A follower's "unknown" counted once the lookup was 1 s old, on the assumption that no follower lags longer. Listings
accepted any replica.

**Fix.** Only a leader that has confirmed its leadership decides either, as it already did for names that exist.

**Cost.** Without such a leader, a mistyped name and the list of exports are refused after 10 s, not answered in 1 s.

**Tests.** `FollowerDoesNotDecideThatANameIsUnknown` and `ListingWaitsForTheLeader`, which failed before the fix.
