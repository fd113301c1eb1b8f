# A retained replica withheld its last records from a repair

**Found by** an independent tester of replication (a model), by reading the code. A scripted test confirmed it.

**How it showed.** A member prepared an epoch that was abandoned, and was then dropped before it learned of a commit. It did not
supply that write when the other copy was damaged, and still counted as asked.

**Cause.** It committed its records for a repair only if its prepared epoch was the one that it was dropped from.

**Fix.** A prepared successor of that epoch qualifies too, as it always did for a seal.

**Test.** `RetainedRecordTest` in `src/storage/storage_server_test.cc`.
