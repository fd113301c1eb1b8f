# A block whose last write is lost reads as older data

**Found by** an independent tester of replication (a model). **Open.**

**How it shows.** After `volume salvage --accept-loss` or `volume confirm --accept-loss`, such a block reads as older data or zeroes, not as `EIO`.

**Cause.** Only the members of a write's epoch store its offset. `LostOffsetTest` runs one history twice, with the lost write on block 16 and on block 80. The volume's record and every
byte of the three remaining disks are equal. So a salvage that fails one of those blocks must fail both, and by the same argument each block without a later write.

| Where the offsets could come from | Why that is no fix |
|---|---|
| Fail each block that has no later write | After a loss of the last writes, that is every block |
| The gateway | It forgets a write at the acknowledgment, and a salvage normally follows the guest's stop |
| A replica that returns after the rollback | The guest has read the older data by then. It is [preserved](../../docs/lost-writes.md#a-preserved-replica), so the operator can have the writes themselves |
| A partly finished backfill | It knows the blocks below its cursor, and has their data too |
| Send each temporary member the blocks that were written since a former member left | Not built. The map has no index by version, so that is a scan of each volume in a mass outage, before its first write. It covers no loss of the last writes |

**Tests.** `test_block_whose_write_a_salvage_lost_returns_an_error` is expected to fail. `LostOffsetTest` fails once some remaining state depends on the offset.
