# Discarded writes of 0.1.0 returned through a merge

**Found by** code review of [the first fix](unrecorded-rollback.md), and shown on real processes.

**How it showed.** After `volume confirm` on an old disk under 0.1.0, that member lost its disk before it was copied. After the
upgrade, the partial member merged with a former one, and 50 of 80 later writes reverted.

**Cause.** Without a full member the leader trusted such a replica, because it may only have been a few commits ahead, and
refusing it would lose the volume.

**Fix.** Nothing stored tells the two cases apart, but the operator knows whether the command was used. The volume waits, and
`catena status` asks for `volume confirm` of that replica.

**A second fault.** For a replica that the record did not list, the assumed rollback had index 0. That made every older retained
replica divergent, and useless for a repair or a merge. It now has the highest base index among those.

The first test ran whichever confirmation was advised first, which could be that of the replica, and so failed in 3 of 7 runs. We first
withheld that advice while a member might still resume. That left an idle volume with only the advice to salvage it, so we corrected the test instead.

**Cost.** One command, for a volume that is upgraded without a full member.

**Test.** `test_discarded_writes_stay_discarded_without_a_full_member` in `tests/system/upgrade/test_upgrade_after_rollback.py`,
and `RollbackPolicyTest.UnrecordedFormat1ReplicaLeavesARetainedOneValid`.
