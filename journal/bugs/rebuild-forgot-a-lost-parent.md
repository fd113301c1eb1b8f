# A rebuild forgot that a clone's parent snapshot is lost

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** A rollback had discarded a cloned snapshot, which `status` reported. After a loss of etcd and a rebuild the clone was healthy, and its inherited blocks read as `EIO`.

**Cause.** Only etcd recorded the loss.

**Fix.** After a rebuild that has heard every server, the leader reads the table of each parent whose record lacks a cloned snapshot, and records those as lost that the table lacks too.
Inferring that from the members' summaries was rejected: a summary may be late, and an empty table sends none.

**Cost.** One query for each parent after a rebuild.

**What remains.** The record has one range of lost snapshots. If an intact snapshot lies between two lost ones, the clones of only one are reported.
That needs no rebuild: the second rollback replaces the range, and the earlier clone is then healthy although it reads `EIO`. The rollback's time and the snapshots' names are not restored.

**Test.** `test_rebuild_forgets_lost_parent.py`, with the second rollback as an expected failure.
