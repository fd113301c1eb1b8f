# The store at real size

## Problem

A full server caches about a tenth of its block map. A random write therefore read a map page and wrote it
again, which more than doubled the disk requests of an aged store. Each checkpoint also rewrote the page
directory and the bitmap, 490 MB at 6.3 TB stored.

The scaled condition is one volume of 10 GiB in a store that is 85% full, with every block overwritten at random
and 6 MiB of map memory, which is the share of a full 7 TB server.

## Roofline

The disk of an otherwise idle machine, with fio (io_uring, two jobs of depth 64, a file of 10 GiB, six runs of 1.5 s):

| Request size | Writes/s | Reads/s |
|---|---|---|
| 4 KiB | 91k to 106k | 127k to 152k |
| 64 KiB | 25k to 38k | 30k to 47k |
| 256 KiB | 10k to 14.6k | 11k to 14k |

A write costs about 9.1 µs plus 1.0 µs per block, and a read 6.3 µs plus 1.1 µs per block.

The data requests per block of an aged store, from `store_bench` with 1 GiB and the whole map cached:

| Full | 85% | 86.3% | 87.7% | 90.3% |
|---|---|---|---|---|
| Uniform | 0.56 | 0.60 | 0.63 | 0.70 |
| Zipf 0.99 | 0.45 | 0.44 | 0.45 | 0.50 |

So one copy of a uniform write costs at least 0.56 × 9.1 + 1.0 = 6.1 µs at 85%. Three copies on one disk allow about
54,000 writes/s before any log write, flush or map page. That figure is computed, not measured.

Moving blocks to defragment does not pay. A cleaner would read (76 µs) and rewrite (72 µs) a region of 64 blocks to
gain about 24 contiguous free ones. That is an estimated 6.2 µs per new block against 6.1, with 2.7 times the bytes.

## Baselines

Commit `be8508f`, on a busy machine. The counts do not depend on that; the times do.

| Condition | Result |
|---|---|
| Scaled, uniform writes | 0.87 page reads per write; 1.93 disk bytes per byte |
| Scaled, Zipf writes | 0.56 page reads per write; 1.64 disk bytes per byte |
| Scaled, Zipf reads | 1.44 disk reads per read |
| 6.3 TB synthetic, 1,333 writes/s for 200 s | 0.99 page reads and 0.825 flushes per write; 3.71 disk bytes per byte while the cache was still filling; p99 49 ms; restart 2.6 to 3.2 s |

## Options

| Option | Expected effect |
|---|---|
| Deferred merge: keep commits in the overlay, and merge them in a circular pass, many per page | About 0.7 requests per write instead of 1.9. Unmerged overwrites hold space, which raises the data requests. |
| Incremental checkpoints: append the log's entries to the current checkpoint instead of rewriting the directory | About 3.1 bytes per byte at 1,333 writes/s. A lone write costs 3 blocks by itself. |
| A cache of single entries instead of pages, for small reads | About 1.19 disk reads per Zipf read. A simulation (2.6 million blocks, 288,000 slots, 8 ways) missed 21.2% with LRU and 18.7% with insertion at the second-last position. |
| Extents | Nothing on an aged volume, where no two blocks are adjacent |
| Reading a backfill batch in disk order | Requests merge only if the window is about a quarter of the store, so it would help only a benchmark with one volume |

## What was built

The first two options, without a new format version. The entry cache was not built.

| Scaled condition, per write | Page reads, uniform | Zipf | Bytes per byte, uniform | Zipf |
|---|---|---|---|---|
| Before (`3b89860`) | 0.66 | 0.55 | 1.72 | 1.63 |
| Deferred merge (`61a32dc`) | 0.15 | 0.06 | 1.17 | 1.09 |
| ... and up to 16 adjacent pages per read (`3aef286`) | 0.01 | 0.00 | 1.17 | 1.09 |

These are single runs with 256 writes in flight and `--skip-data`. The write requests stayed at 0.58 to 0.59, so a
uniform write went from 1.25 disk requests to 0.59.

With real data and 4 GiB ([the command](figures-of-earlier-releases.md#a-block-map-larger-than-its-cache)), `3b89860` and
`bad9921` ran alternately on a machine without other work. Its host withheld CPU time in the last three of the six runs.

| Run | Commit | CPU time withheld, s | Uniform writes/s | Zipf writes/s | p99 at 20,000 writes/s, ms |
|---|---|---|---|---|---|
| 1 | Before | 0 | 87k | 91k | 0.99 |
| 2 | After | 0 | 115k | 121k | 0.80 |
| 3 | Before | 0 | 76k | 87k | 1.9 |
| 4 | After | 13 | 53k | 54k | 14 |
| 5 | Before | 20 | 35k | 42k | 20 |
| 6 | After | 6 | 63k | 63k | 3.1 |

The undisturbed runs suggest 1.3 to 1.5 times the rate, but the ranges overlap, so only the counts are established.
The roofline of one copy is 164k writes/s, and the best run reached 70% of it. Zipf reads became slightly worse, 1.51
disk reads against 1.47. The cause was not investigated.

### Decisions

- The overlay of a checkpoint is a copy-on-write snapshot. Copying millions of entries at once would pause the store.
  Listing the live overlay would be exact only together with the log up to the end of the listing.
- An increment is the log's payloads, unsorted. It is then equivalent to a longer log, and needs no new recovery logic.
  Sorting would have needed a second B-tree per volume.
- A load for a read merges nothing. Otherwise every read would cost a page write.
- Tenants are billed by a volume's used blocks, so that figure counts deferred entries as overwrites.
- Entries of the last page are not deferred. Merging them out of order would leave half-full pages after a sequential fill.

### A full server gains little

The plan was to defer 1/64 of the blocks at every size, 23 million entries with 6 TB stored. On a busy machine that store
restarted in 8.4 and 13.6 s, against 3.3 s before. Under saturation its checkpoints of 1 GB kept the pages frozen until the
overlay reached its hard limit, and writes then stalled for up to 9.4 s. `30d512d` therefore limits the entries to 4 Mi.
A restart with a full log now takes 4.2 s instead of 3.1.

That is 0.4 entries per page in a full server, against 3.2 in the scaled condition. **The scaled condition therefore
overstates the gain for stores above 1 TiB.** With 6 TB stored, 300 s at 1,333 writes/s, in single concurrent runs on a
busy machine:

| | Disk reads per write | Bytes per byte | Restart afterwards |
|---|---|---|---|
| Before | 0.98 | 3.84 | 2.6 s |
| After, starting with 4 Mi deferred entries | 1.24 | 3.35 | 4.2 s |

The earlier code had not filled its cache and still owed page writes. The fewer bytes are attributed to the increments
(`f366005`), whose gain was not measured alone. The additional reads are unexplained. The synthetic entries are evenly
spaced, at most one per page, which explains 1.0. The disk also stalled for 0.6 s, which may have passed for an idle store and
started a complete merge. At saturation the same store needed 0.51 to 0.55 reads per write, with a backlog left.

A real gain at that size needs deferred entries that a restart does not have to load: sorted runs on the disk, with an index
in the checkpoint. The cursor's position should be stored too, since it returns to block 0 after a restart.

### Faults found on the way

- A damaged page without any write became a lost entry of version 0, which no scan selects, so it was never repaired
  (`6e2aa8f`). Scans also skipped such a page by its version, so a scrub never found the damage (`a7be2c5`).
- The crash test applied an install to its model only after the event that completed it. A read in the same event
  correctly saw the new content and failed the test (`79c7dc8`).
