# A disk that failed every read counted as a copy

**Found by** an independent tester of the store (a model).

**Symptom.** The tail's disk accepted writes and failed all reads. After 60 s `status` said OK and the spare was unused.

**Cause.** Each guest read repaired its block, and verified the repair with a read that the store answered from its write
buffer. So no damage was ever recorded.

**Fix.** The store reads every repaired block back after a flush, and first evicts it from the kernel's
page cache, which would answer under `storage.buffered_io`. A failure is reported as damage, which causes
the next repair. Three or more consecutive failures over at least 10 s fail the store, and its replicas are replaced.

The read-back runs in the background. Making the repair wait for it would have stalled a guest's read for which two members
have the data. Read errors alone never fail the store: if they hit all members at once, no repair is installed, and the
stores continue when the errors end.

**Cost.** One flush and one read for each repaired batch.

**Tests.** `ReadErrorTest.StoreFailsIfRepairedBlocksStayUnreadable`, and `test_unreadable_disk_is_not_counted_as_copy` in
`tests/system/store/test_read_errors.py`.
