# `server remove` gave up the only intact copy of a block without `--force`

**Found by** an independent tester of the store (a model).

**How it showed.** One member was down, and a block was damaged on both others. `status` advised the removal of the stopped
server, the command succeeded, and the block read as EIO for good.

**Cause.** The guard compared the replicas' coverage, and ignored their reported damage.

**Fix.** A holder needs `--force` if every other full member has reported the same block as damaged, unless the holder has
reported it too or has been asked for it. `status` says that the removal gives those blocks up. Damage that nobody has read yet
cannot count.

**Test.** `DamageReportTest.RemovalOfTheOnlyIntactCopyOfABlockNeedsForce` in `sim/cluster/repair_test.cc`.

**A test that the fix broke, now and then.** `test_scrub_continues_despite_block_damaged_on_every_copy` kills the tail, damages
one block on both other members and removes the tail, without `--force`. Its scrub runs every 2 s. Usually the removal came first.
In one CI run both scrubs came first, the new guard refused for 120 s, as it should, and all work since `39707b4` was refused with
it. The test had passed every local run. With a pause of 10 s before the removal, the old setup fails and the new one, which gives
`--force` as the runbook says, passes. The mistake was to add a refusal and trust a green suite, without reading each caller of
the command for a state in which the refusal applies. The refusal's advice, to wait for "a full copy", was wrong for this case too.
