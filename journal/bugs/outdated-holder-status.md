# A merge ignored the only holder of a write

**Found by** the simulator: seed 3234289 at `96426c4`.

**How it showed.** A volume stayed without a full copy, and `volume explain` advised a salvage, although a reachable replica had the
missing write.

**Cause.** That replica was dropped while the leader did not hear its server, so it was never sealed, and its last status predated the
write. A merge at its member limit admits only a holder that is known to add something.

**Fix.** While a volume has no full copy, the leader asks such replicas for their status.

**Cost.** None known.

**Test.** `MergeAtItsMemberLimitAsksAnUnsealedHolderForItsStatus` in `src/recovery/planner_test.cc`.
