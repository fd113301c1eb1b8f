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

The first two options, without a new format version. The entry cache [followed later](#the-entry-cache).

| Scaled condition, per write | Page reads, uniform | Zipf | Bytes per byte, uniform | Zipf |
|---|---|---|---|---|
| Before (`3b89860`) | 0.66 | 0.55 | 1.72 | 1.63 |
| Deferred merge (`61a32dc`) | 0.15 | 0.06 | 1.17 | 1.09 |
| ... and up to 16 adjacent pages per read (`3aef286`) | 0.01 | 0.00 | 1.17 | 1.09 |

These are single runs with 256 writes in flight and `--skip-data`. The write requests stayed at 0.58 to 0.59, so a
uniform write went from 1.25 disk requests to 0.59.

With real data and 4 GiB (`store_bench --capacity 4819M --fill 0.85 --volumes 1 --cache-pages 600`), `3b89860` and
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

## The entry cache

| Option | Judgement |
|---|---|
| A set-associative table of fixed size | Not built. Half a million misses touch all of its memory, so it would displace two thirds of the page cache while nearly empty. Trims would need a scan. |
| A B-tree of entries | Not built. About 18 bytes per entry would miss about 20%, which is the target itself. |
| Sorted buckets of 2,048 block numbers, 10 bytes per entry, a clock with use counts (`0564ccc`) | Kept. Memory follows the content, so the page cache shrinks only by what is really cached. |

With 10 GiB, 1,500 pages of map memory and 256 Zipf reads in flight, `store_bench` needed 1.07, 0.99, 0.98 and 0.95 disk reads per
read in four successive millions. Values below 1 come from concurrent reads of one block sharing a request. The earlier 1.51 had
64 in flight, so the two are not exactly comparable. Without any sharing, the unit test requires a miss rate below 20%.
Uniform reads still cost 1.77, which is why Vitastor, whose map is all in memory, equals Catena there.

## Restart

With 22 million deferred entries, 1/64 of a full store, a restart with an empty log took 6.1 to 6.4 s on a busy machine under perf.
Page faults were about 30% of that, and replaying the overlay 43%, including its share of them. The limit of 4 Mi therefore stays.

`8fbe8b7` restores the checkpoint in windows of 16 MiB while the next is read, and decodes entry arrays with one copy. That removes
a buffer of 550 MB. **No gain in time is established**: 3.05 to 3.18 s against 2.95 to 3.21 s in alternating runs. The newer
program also restores a larger directory, with each page's occupancy, and the two changes were not measured separately.

## Memory growth

The growth that was seen after 210 s was the page cache filling, which takes 11 minutes at 1,333 writes/s. A slower growth of about
140 bytes per write followed and looked like a leak. It is not one: over 5 million writes the allocated heap stayed between 3,495 and
3,501 MiB, and the resident memory levelled off at 3,700 to 3,724 MiB after 3 million. The run with reads had not levelled off after 30
minutes, and did not record the allocated heap. A run that fills the entry cache of a full server is still owed.

## Bytes per lone write

The 3.35 above came from a run without a complete checkpoint cycle. Over a whole cycle it is 3.97: 0.92 for the log's header block,
1 for the inline copy, 1 for the data, about 0.18 for checkpoints and the rest for map pages. The synthetic entries are evenly spaced,
which is the worst case; random ones would give an estimated 0.69 pages. The unexplained reads had a cause in the benchmark, which supplied no
synthetic pages to a read of several, so that each was repeated singly (`034c7e8`).

| Option | Bytes saved | Cost |
|---|---|---|
| No inline copy | 1.2, measured | See below |
| A header of 512 bytes | 0.8, nominally | A device with 4 KiB sectors writes the whole block anyway |
| Header and data adjacent in the data area | At most about 0.45, computed | Each write needs two adjacent free blocks, and an aged store produces 0.47 such pairs per write |
| Defer 1/64 at every size | About 0.35, computed | The restart time |

One aged store of 4 GiB on its own disk, three alternating runs:

| | Inline (kept) | `--inline-blocks 0` |
|---|---|---|
| Bytes per byte at 1,333 writes/s | 3.41 to 3.43 | 2.16 to 2.21 |
| Flushes per write | 0.95 | 1.8 |
| p50, µs | 251, 210, 241 | 243, 294, 290 |
| p99, µs | 1,179, 548, 1,015 | 622, 761, 3,833 |
| p50 at depth 1, µs | 169, 165, 151 | 186, 198, 161 |

Dropping the inline copy would bring a full store to about 3, for 10 to 20% more median latency and twice the flushes. Latency is the
main job, and 21 MB/s is a quarter of a drive write per day, so the copy stays and the target is missed.

## On a running cluster

[The tables](../docs/performance.md#full-aged-stores) show 1.7 times the rate of `f22f599`, where the counts of requests
suggested over 2. No profile was taken. The servers used 75 µs of CPU per write, 0.7 cores each, on a machine of 8 cores whose host withheld
CPU time, so the disk may not have been the limit. One write took 1.4 s, and one open-loop round had a p99 of 71 ms. Neither was traced.

The run on 32 cores with Ceph gave no figure: its monitor did not answer after the prepared cluster was restarted. The file system had about 5% free,
which is the monitor's default limit, and the script now lowers that. The cause was not confirmed. Vitastor aborted in its compaction with
a volume of 64 MiB and the default metadata reserve, and ran with 2.5 GiB and a larger one.
