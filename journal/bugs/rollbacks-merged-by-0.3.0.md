# A rollback that 0.3.0 had merged proved a loss that never happened

**Found by** the author of [the fix for new merges](false-loss-from-merged-rollbacks.md) (a model), by reading the code. It was not shown on real processes.

**How it showed.** In a unit test with ten rollbacks as 0.3.0 stores them, a replica from between the first two counted as proof of a loss, which gives running guests `EIO`.

**Cause.** Version 0.3.0 leaves no mark of a merge. A replica of a later epoch than the rollback's `previous_epoch` may then be from between its parts, or from an epoch that a rebuild has missed.

**Fix.** 0.3.0 merged only in a list of eight, which never shrinks. A new rollback is marked `is_single`, and so are those of a shorter list. Any other in a full list
proves a loss only by the commit index of a replica of its `previous_epoch`, which is exact for a merge too. A replica of a later epoch is a *possible* loss: it is preserved, and no client is stopped.

Reporting nothing was rejected. The record cannot tell the two cases apart, and the replica may have the only copy of acknowledged writes.

**Cost.** 3 bytes for each rollback. The operator has to release such a replica. If its loss is real, only the guests that have seen the lost writes are stopped.

**Tests.** `ReplicaFromBetweenRollbacksThatFormat3HasMergedProvesNoLoss` and `MissedEpochProvesALossIfFormat3CannotHaveMerged` in `src/wire/rollback_test.cc`.
