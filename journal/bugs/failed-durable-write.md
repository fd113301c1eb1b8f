# A failed flush was retried as part of a durable write

**Found by** an independent tester of the store (a model), with a loop device over FUSE that fails one flush and
discards the unflushed writes, as the page cache behind a virtual disk does.

**Symptom.** The replica lacked 16 to 128 acknowledged blocks, the store had not failed, and `status` said OK.

**Cause.** `StoreIo` never retried a flush, for exactly this reason, but it retried every write. A write with
`RWF_DSYNC` is a write plus a flush, and the kernel reports a writeback error once, to whichever call comes first. A small
log group is such a write, and the data blocks of earlier groups are plain writes that are still in the cache. The
retry succeeded, so did the next `fdatasync`, and the log then called those blocks settled.

**Fix.** The first error of a durable write fails the store. Plain writes are still retried: they flush nothing.
After a restart, recovery rewrites the blocks from their copies in the log.

| Option | Verdict |
|---|---|
| Retry if no other write is unflushed or in flight | Safe, but it applies only to an idle store, and needs the state of every request |
| Keep all unflushed writes in memory and repeat them | A second write-back cache, for a disk that has just lost data |

**Cost.** One transient error of a log write now takes the server out until it is restarted. Before, it took four.

**Not closed.** Two flushes can be in flight. If the one that fails completes some microseconds after the one that
succeeds, the store may report one group as durable just before it fails. The other members hold that group, and checksums
reveal the missing blocks. This is from reading, and was not observed.

**Tests.** `StoreDamageTest.FailedDurableWriteIsNotRetried` and `tests/system/store/test_failed_flush.py`.
`TransientErrorsFailNeitherAReadNorTheStore` had asserted the retry of a durable write, and now uses plain writes.
