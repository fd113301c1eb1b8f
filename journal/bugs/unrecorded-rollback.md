# Discarded writes that returned after the upgrade from 0.1.0

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Under 0.1.0, `volume confirm` continued from an old disk, and the guest wrote 80 blocks. The upgrade
started the two other members. 50 of the 80 writes reverted.

**Cause.** Version 0.1.0 recorded no rollbacks, and 0.2.0 took an empty list for proof that none had happened.

**Fix.** The record does have the base index of the change that dropped a replica, and the history is certain up to there.
When a replica that 0.1.0 last prepared reports a higher commit index, the leader adds the rollback that may have happened.
It delegates no change until the head has that record. Doing this in the conversion of the metadata would have missed the
zones that already run 0.2.0.

**Cost.** A tail that had merely committed a few records more than the others is copied anew, and while that runs it cannot
help a merge. A volume without a full member [asks the operator](unverified-format-1-replica.md).
Upgrading a healthy zone avoids both.

**Test.** `tests/system/upgrade/test_upgrade_after_rollback.py`.
