# The local store: write once, with a paged map

## Problem

One disk serves about 200 thin replicas. An average server sees lone 4 KiB writes, a busy one tens of
thousands per second. Each block needs a version and a checksum, RAM is limited to 1 GiB per TB, and a
restart to 5 s. The map has 20 bytes per block, or 5 GiB per TiB, so it must be paged.

## Write-once store against a write-ahead log

The challenger writes each group to a ring with one request, and writes the blocks in place when the
ring is half full, sorted and without overwritten ones. Commit `a60710e` holds it (`store_bench
--wal`). It has no persistent map, no checkpoints and no recovery, so its figures are an upper bound.
Its ring got the space that the write-once store uses for its log and withheld share.

One store of 2 GiB on the virtio disk, 90% full, after two passes of random overwrites. The three
stores ran in alternating slices, six each, on a shared machine (load average 16 to 25).

| Writes per second, p99 in ms | Write-once, 5% full | Write-once, aged | Write-ahead log, aged |
|---|---|---|---|
| 4 KiB uniform, depth 16 | 48k, 0.6 | 33k, 0.8 | 44k, 5.3 |
| 4 KiB uniform, depth 256 | 250k, 2.5 | 82k, 4.8 | 77k, 8.4 |
| 4 KiB zipf 0.99, depth 256 | 191k, 3.2 | 74k, 5.8 | 112k, 8.1 |
| 256 KiB, depth 16 | 5.2k, 6.3 | 1.6k, 15 | 2.9k, 34 |

The log is better than expected when aged: it absorbs overwrites of hot blocks and keeps large writes
contiguous. But it gains nothing from free space, where the write-once store is up to three times as
fast, and its write-back bursts make p99 worse in every row. The project's number is p99, so write-once
stays. The log's other advantage, one request for a small group, was taken over
([store-group-commit.md](store-group-commit.md)).

A later repeat from that commit against the current store, with the machine to itself (1 GiB, 90% full,
depth 256, three alternating runs), agreed. The log's speed does not depend on its age, since it writes in
place.

| Writes per second, p99 in ms | Write-once, aged | Write-ahead log |
|---|---|---|
| Uniform | 84k to 90k, 3.3 to 3.8 | 73k to 76k, 8.1 to 11.5 |
| Zipf 0.99 | 76k to 90k, 3.9 to 4.8 | 100k to 109k, 7.5 to 8.3 |

## Block map

| Option | Verdict |
|---|---|
| Radix pages of 256 consecutive blocks | One 4 KiB page per scattered block: a store filled with scattered blocks needs as much map as data |
| An LSM tree | Reads probe several runs, and compaction is a second cleaner that can fall behind |
| Pages of sorted entries with variable ranges, and a resident directory | Chosen. 20 to 60 bytes per entry at any sparsity, and one read per miss |

These were compared by arithmetic only.

**Commits never wait for a page.** An entry whose page is not cached enters an overlay. The same
overlay makes checkpoints simple: the pages are frozen while they are written, so there is no
copy-on-write in memory and no stall.

**Releases are not logged.** After a crash, a checkpointed page may still refer to a location that was
released and reused. Recovery counts such locations twice, and the merge of the replayed entries
removes the stale reference. So recovery reads no page.

**Tombstones need a bound.** A 4 KiB trim costs no data space, so scattered trims could fill any map
area. Joining two tombstones under the higher version looks harmless but is wrong twice. A member that
has version 9 and lacks version 5 would never receive the range of 5. And a partial replica would
claim that the gap between the two is zero, although it lacks a write there. So only complete replicas
merge tombstones, and a merged one is selected for every version up to its own.

## Large stores

`store_bench --capacity 1T --fill 0.9 --skip-data --cache-pages 118000`: 242 million blocks, a map ten
times its cache, data writes skipped, on a heavily loaded machine.

| | First version | After |
|---|---|---|
| Resident memory | 556 to 627 MiB | 538 to 773 MiB (with a longer replay) |
| Restart after the sequential fill | 0.8 s | 0.8 s |
| Restart after random writes | 1.7 s (0.6 million) | 3.8 s (1.7 million) |
| Lone write just after that restart, p50 | 4.2 ms | 0.3 ms |

The merge of the replayed log kept 64 page reads in flight and starved the foreground. Bulk work now
gets 8, and only new commits earn more. The 3.8 s led to a checkpoint after at most a million records.

Filling 7 TB would write 44 GB of map pages, so `--synthetic-map` writes only the checkpoint and computes
each page when it is read. On a machine with a load average of 80:

| 7 TB | Before | After |
|---|---|---|
| Restart with an empty log | 2.2 s | 2.1 s |
| Restart with about a million records | 4.1 s | 3.3 s |

Four changes were measured only together: log reads of 16 MiB instead of 1 MiB, the `popcnt` instruction,
writing dirty pages before the checkpoint starts, and freeing its replaced pages in steps. The third costs
0.28 more blocks written per write, because pages are written that would still have been dirty at the end
of the run.

An empty store of 1 TiB held 77 MiB, nearly all of it bitmaps. Zero pages that are mapped on demand would
not have helped for long, since the allocator's cursor circles over the whole area. It now uses a prefix of
four times the data stored, and the bitmaps end there. Reserving the address space of a 4 MiB vector cost
its full size: it came from heap pages that recovery had already touched.

With a map ten times its cache, a uniformly random write costs 0.6 to 0.7 page reads and as many page
writes, and one thread sustained 30k to 46k per second.

## Mistakes

- `std::ranges::copy` from a const span compiled to a byte loop with libstdc++ 12, and was half of the
  user CPU time. With `memcpy` a record costs 0.85 µs including its copy, instead of 3.6 µs (the second
  figure on a busier machine).
- The aligned `operator new` fragmented the heap: 16 MiB of writes in flight left 259 MiB resident.
  Aligning inside a plain allocation leaves 27 MiB.
- The crash test passed at the first attempt, which proved nothing. Of ten deliberate bugs (reuse
  before confirmation, no group chaining, no data verification, four missing flushes or waits, early
  page reuse, no read protection, no inline rewrite) it missed two, because all requests had similar
  latencies. With 2 to 4% of requests stalled a hundredfold, it finds those two too, and each of the
  ten within 50 seeds.
