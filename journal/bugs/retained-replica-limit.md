# EIO for a block that a 17th retained replica had

**Found by** an independent tester of replication (a model), by reading the code. A scripted test confirmed it.

**How it showed.** A read of a damaged block failed once 16 retained replicas had been asked, although another had the block.

**Cause.** A member stores only 16 retained entries, and took that list for complete.

**Fix.** With a full list, the read waits. The leader knows all holders, has each asked, and then deletes them.

**Test.** `RetainedLimitTest` in `src/storage/storage_server_test.cc`.
