# `server remove` gave up the only intact copy of a block without `--force`

**Found by** an independent tester of the store (a model).

**How it showed.** One member was down, and a block was damaged on both others. `status` advised the removal of the stopped
server, the command succeeded, and the block read as EIO for good.

**Cause.** The guard compared the replicas' coverage, and ignored their reported damage.

**Fix.** A holder needs `--force` if every other full member has reported the same block as damaged, unless the holder has
reported it too or has been asked for it. `status` says that the removal gives those blocks up. Damage that nobody has read yet
cannot count.

**Test.** `DamageReportTest.RemovalOfTheOnlyIntactCopyOfABlockNeedsForce` in `sim/cluster/repair_test.cc`.
