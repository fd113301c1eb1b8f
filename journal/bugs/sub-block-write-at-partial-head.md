# A sub-block write reverted the rest of its block

**Found by** an independent tester of replication (a model), by reading the code.

**How it showed.** In a merge, a 512-byte write reached the partial head just before the head's last backfill batch. It was
acknowledged, and the other seven sectors of its block had their content from before the head's gap.

**Cause.** The head reads the old block when the request arrives, and tested `is_full()` when that read ended. A store read
returns the content at some time between its start and its end, so it could predate the batch that made the replica full.
A partial head normally refuses a write at once, which hid this. It queues the write only while the new chain has no credit
yet, here because one link was cut.

**Fix.** The test is made before the read. A replica that is full stays so for the whole epoch, so no second test is needed.

**Elsewhere.** The reader tests `is_full()` on arrival, and the overwrite lookup starts only at a full head. The block server
takes its coverage before the scan and intersects it with that after the scan. A scrub takes its coverage before it asks.

**Tests.** `SubBlockWriteAtAPartialHeadKeepsTheRestOfTheBlock` in `sim/cluster/backfill_test.cc`. Commit `afe762a` has a test on
real processes, which needed up to eight clusters to hit a window of 125 ms.
