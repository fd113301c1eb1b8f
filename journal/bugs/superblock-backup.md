# One destroyed sector cost a whole store

**Found by** code review, and reproduced on real processes by an independent tester (a model).

**Symptom.** With the first 4 KiB destroyed the store did not open, and the message advised erasing the disk.

**Cause.** Both superblock copies share block 0, which is one physical sector on most disks and is rewritten at each start.

**Fix.** The disk's last block is a backup, which can be found without the geometry. It is written after block 0, and nothing
of the previous checkpoint is reused until both are durable, so either is valid at any moment. A log group in the first MiB
must have the backup's disk id: erasing the start of a disk still makes it blank. Without a usable backup, such a log makes
the error "superblock is destroyed".

Moving a copy to block 1 would have needed a new format, because the log starts there.

**Cost.** One more durable write per checkpoint and start, and one spare block.

**Limit.** A store of an earlier version whose last data block is in use has no backup until that block is free at a start.

**Tests.** `src/store/recovery_test.cc` and `tests/system/store/test_destroyed_superblock_sector.py`.
