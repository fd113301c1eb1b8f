# The first change after a rebuild reported a loss that had not happened

**Found by** the audit, in one run of `rebuild_changed_volumes`.

**How it showed.** The config store was lost during a drain, and rebuilt without `--force`. Two healthy volumes then reported discarded writes on a replica that had just
left their chains. That replica was preserved, and the running clients got `EIO`. No read was wrong.

**Cause.** The rebuild forgets the drain, so the new copy at the tail is dropped. A tail commits before the other members. The change took its log, and with it the base index,
from the members that stay. The leader records the rollback of a delegated first change at that base index, which the tail had passed.

**Fix.** The base index is the highest commit index of all reports, as in `spec/chain.pml`. The members that stay have those records.

**Why the seeds missed it** was not examined. A scripted run with eight busy volumes failed for over half of its seeds, and for none of 100 with the fix. A first version of the test
passed without the fix, because its volume was idle during the change.

**Test.** `RollbackTest.FirstChangeAfterARebuildDropsATailWithTheHighestCommitIndexWithoutALoss`.
