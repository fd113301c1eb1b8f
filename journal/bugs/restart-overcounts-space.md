# ENOSPC at 85% full after a restart

**Found by** an independent tester of the store (a model).

**Symptom.** After a restart on disks with 15 ms reads, writes of new blocks got ENOSPC on servers that were 85% full.

**Cause.** Recovery reads no map page, so a block that was overwritten since the checkpoint counts twice until its page is
merged. The store waited 250 ms for that, and then served with whatever count it had.

**Fix.** It keeps waiting while unmerged entries remain and the count is above 90%, the level at which a running store stops
deferring merges. Subtracting the unmerged entries only for ENOSPC would have left the same error in credit, in the reserve
and in the heartbeat.

**Cost.** A server that looks more than 90% full starts later, by the time to read the pages that changed since its
checkpoint. On a large store that can exceed the 5 s of a normal restart; it was not measured.

**Tests.** `RecoveryTest.OverwrittenBlocksDoNotMakeAStoreOnASlowDiskLookFull` and
`tests/system/store/test_restart_overcounts_space.py`.
