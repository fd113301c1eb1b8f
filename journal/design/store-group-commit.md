# How a group commit reaches the disk

## Problem

A write is acknowledged after the slowest of three disk commits. The first store wrote data and index
entries in parallel and then flushed. On io_uring a flush runs on a kernel worker thread, so that path
has two completions and a thread hop.

## Options

A standalone program, three threads that each commit one block to their own file, time until all have
finished. The variants alternated every 50 commits, because the machine was shared (load average 20 to
40) and separate runs differed tenfold.

| Requests | p50 µs | p90 µs |
|---|---|---|
| Two writes, then a flush | 411 | 542 |
| One write of 8 KiB, then a flush | 392 | 510 |
| Two `RWF_DSYNC` writes | 378 | 522 |
| Two writes, then a blocking `fdatasync` | 315 | 444 |
| One `RWF_DSYNC` write of 8 KiB | 275 | 396 |

Linking the writes and the flush in the ring was slower than the first row (441 against 340 µs with one
thread). The blocking flush stops the loop, and with it reads and leases. The guess that the second
write is what costs was wrong: the gain needs both one request and no separate flush.

One request means that data and entries are adjacent. Putting the entries into the data area would
make recovery chase pointers, and fails in a fragmented store. So a small group carries a copy of its
data in the log, and the data area is written afterwards.

## Gain of each change

One store, alternating slices of 60 ms:

| Depth 1 | Writes/s | p50 µs | CPU µs per write |
|---|---|---|---|
| Two writes and a flush | 2,605 | 319 | 158 |
| Inline, data area written after each group | 3,345 | 227 | 76 |
| Inline, in batches of 16 blocks (chosen) | 3,712 | 217 | 60 |
| Inline, in batches of 256 blocks | 3,717 | 208 | 57 |

Batches of 256 gain little more, and in an aged store they are bursts of 200 requests. Ending a batch
after 2 or 4 runs did not lower the p99 of an aged store (1,146 and 950 against 991 µs). Through NBD with
three copies on a quiet machine, inline data lowered the depth-1 median from 467 to 352 µs.

Six stores on the one disk, with Poisson arrivals, p50 in µs:

| Writes/s per store | 1,500 | 6,000 | 20,000 (zipf) |
|---|---|---|---|
| 2 groups in flight, 8 inline blocks, durable writes for up to 3 runs | 516 | 851 | 1,832 |
| 1 group in flight | 600 | 900 | 1,810 |
| 4 groups in flight | 533 | 936 | 2,058 |
| No inline blocks | 682 | 1,359 | 1,982 |
| 32 inline blocks | 559 | 876 | 2,020 |
| Always a shared flush for larger groups | 557 | 857 | 1,515 |

Chosen: 2 groups, 16 inline blocks, and durable writes only for a single run. Identical settings
differed by up to 15%, so only the inline row and the last cell are clear. Copying costs log space and
bandwidth, so it is off where a flush is free (tmpfs) and where the log is so small that it would double
the checkpoints.

## Torn tail or corruption

Each header records how far the log was durable when it was sealed. An invalid group is corruption
exactly if a later header covers it. That leaves the last group, so an idle store appends an empty one.

One trap: recovery verifies the data of unconfirmed groups. If a block of a synced group had been
released and reused by a group whose header was lost, that check would discard the synced group. So a
block is reused only after a durable header confirms its release, one group later than durability alone
would require. The crash test fails on its 13th seed without this rule.
