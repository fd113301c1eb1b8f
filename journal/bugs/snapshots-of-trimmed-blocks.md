# `status` missed snapshots of trimmed blocks, and blamed snapshots for new blocks

**Found by** the author of the warning (a model), who left an expected failure.

**How it showed.** A server was 85% full of blocks that the guest had trimmed after a snapshot, and `status` had no `snapshot_space`. Beside a snapshot of half
a volume whose other half was written later, it advised deleting snapshots that held nothing.

**Cause.** The leader took the smaller of the bytes before the last snapshot and after the first. A layer's size does not tell which older blocks it hides.

**Fix.** A server that is 75% full counts the blocks that each live view shows, with `find_allocated`. It reports its used bytes minus that count. Between two counts,
overwrites and deleted snapshots are exact at once, and trims and new blocks are corrected by the next.

| Option | Outcome |
|---|---|
| Count the hidden block in each write | Rejected. It is a lookup in the lower layers, often a disk read, on the write path |
| Report every frozen byte | Rejected. Each image with a snapshot would be a warning |

**Cost.** On such a server, a step of at most 16 page reads every 10 ms in a twentieth of the time, and only for replicas with snapshots that have changed. By that
arithmetic, a pass over 1 TiB of single-block extents takes at least 11 minutes, and the next follows 4 hours later. A server of 0.3.0 reports no figure.

**Tests.** `StatusNamesASnapshotOfTrimmedBlocks` and `StatusDoesNotCountNewBlocksAsHeldBySnapshots`.
