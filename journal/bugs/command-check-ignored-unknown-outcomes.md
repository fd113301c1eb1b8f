# The simulator blamed a refused deletion for the effect of a revert

**Found by** the simulator: seed 54030608 on commit `abfbcdf0`. The check was wrong, and the product is unchanged.

**How it showed.** "the refused deletion of s17 of volume=2 has committed".

**Cause.** A revert waited for a paused tail when its volume was deleted, and so ended with an unknown outcome. The deletion of a later snapshot had been queued behind it, and was refused without being sent.
The tail then resumed and committed the revert, which removed that snapshot. The check allowed for other commands only while they were pending.

**Fix.** It also exempts the snapshots that a command with an unknown outcome may remove: the one that it deletes, or those after the target of its revert. The seed then passes with the same product.

**Test.** `RevertWithUnknownOutcomeMayRemoveASnapshotWhoseDeletionWasRefused`, which the earlier check aborts.
