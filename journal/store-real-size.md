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
