# A head that was emptied for an epoch that never served

**Found by** the simulator, as nine violations of I5 in a million seeds at `776126b`. An independent tester of replication
(a model) turned it into a loss on real processes.

**How it showed.** Power failed during a drain, when only the head had stored the activation. The other members continued
without it. The head was emptied when it returned, beside one full and one partial member. The loss of the full member's disk
then cost 3.8 of 4 MiB.

## Cause

The change without the head was recorded as a possible rollback. A replica counted as divergent if it had activated an epoch
that a rollback skipped. The head had, although that epoch never acknowledged a write.

## Fix

- Restarted members now [wait for the head](old-disks.md), so this rollback needs an operator.
- An activation that rests only on a head's decision no longer counts. Its log extends that of the previous epoch, so the
  commit index alone shows whether it holds a discarded write.
- A second false verdict had the same effect: a Prepare that was interrupted after it had raised the commit index above a
  rollback's last index. The replica now stores that Prepare's previous epoch before it leaves the gap.

## Tests

The Spin model asserts that no replica is divergent unless a committed record was discarded, and finds both mistakes
(`DECIDED_EPOCH_COUNTS_AS_COMMITTED`, `INTERRUPTED_PREPARE_FORGETS_CHECK`). The simulator used to switch I5 off for a volume
after an operator's rollback. It now requires another full member or a salvage while discarded writes exist, and the whole
invariant afterwards.

`RollbackTest.HeadKeepsItsReplicaIfOnlyItHasStoredAnActivation` scripts the case. The tester's `test_abandoned_activation.py`
wrote while the head was down, which now waits, so it runs `volume confirm` at that point and checks the same result.
