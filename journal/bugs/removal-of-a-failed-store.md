# `server remove` gave up the last copy on a failed store without `--force`

**Found by** an independent tester of the core (a model).

**How it showed.** After one failed flush, which a restart recovers, the server with a volume's last full copy could be removed
without `--force`.

**Cause.** Both guards skipped a holder whose store had failed, as if its disk were gone.

**Fix.** A failed store counts for its own server, and still not as the other copy of a different one. It reports no coverage, so
any replica on it needs `--force` unless another member is full and works.

**Test.** `RepairTest.RemovalOfTheLastCopyNeedsForceIfItsStoreHasFailed` in `sim/cluster/repair_test.cc`.
