# Allocation in a full, aged store

## Problem

The store never moves live data: new blocks fill the holes that overwrites leave. The development disk
does about 80,000 requests per second, but 500,000 blocks per second in long runs. So the speed of an
aged store is set by requests per block. At 90% full the first allocator needed 0.74 under uniform
overwrites, and, against expectation, more under skew: 0.80. Cold data then hardly changes, so the holes
stay evenly spread and no region ever becomes emptier than the rest.

## Options

Requests per block in the steady state, from a simulation of the allocator alone. At 90% full the
real store measured 0.69 (uniform) and 0.52 (zipf), including its log; 0.62 when zipf follows uniform
ageing, because the hot regions need time to empty.

| Policy | 50% uniform | 50% zipf | 90% uniform | 90% zipf |
|---|---|---|---|---|
| Fill the emptiest 1/32 of the 64-block regions | 0.18 | 0.38 | 0.73 | 0.82 |
| The emptiest 1/256 | 0.18 | 0.39 | 0.73 | 0.82 |
| Rank regions by adjacent free blocks | 0.18 | 0.38 | 0.72 | 0.81 |
| ... and skip single holes | 0.16 | 0.30 | 0.67 | 0.81 |
| ... and prefer runs of 4 (kept) | 0.15 | 0.29 | 0.68 | 0.81 |
| ... with a second cursor for hot blocks | 0.16 | 0.25 | 0.67 | 0.75 |
| ... with a fixed hot zone of 2.5% | 0.17 | 0.19 | 0.72 | 0.51 |
| ... the same with a 16 times longer definition of hot | 0.20 | 0.65 | 0.68 | 0.88 |
| ... with hot and cold pools that exchange regions (kept) | 0.15 | 0.17 | 0.68 | 0.46 |

The three rows above the last were run without the preference for runs of 4. A second cursor alone
fails because the cold cursor takes the regions that hot blocks have just vacated. A fixed zone is
sensitive to its size, and stays full of old data when the hot set moves. The pools give the hot one 0.6
times its share of the writes in free space. Factors of 0.3 and 0.9 were up to 40% worse in some column.

Through NBD (6 servers, 67% full, zipf 0.99, alternating runs of 4 s on a shared machine), the pools
raised the aged throughput from 37k to 41k to between 47k and 52k writes per second in the last four
rounds.

## Predicting hot blocks

The first predictor remembered the last block of each slot, so one cold write displaced a hot block, and two
writes made a cold one hot. Each slot now holds a majority vote. Requests per block in the real store, including the
log, with 40 writes in flight on 256 MiB; the last of four phases, after 7 passes (14 at 25% full):

| | 25%, Zipf 0.99 | 90%, Zipf 0.8 | 90%, Zipf 0.99 | 90%, Zipf 1.2 | 90%, uniform |
|---|---|---|---|---|---|
| The last block, one slot per 32 blocks | 0.14 | 0.70 | 0.55 | 0.37 | 0.71 |
| The same with one slot per 8, or per 128 | 0.16, 0.14 | | 0.60, 0.65 | | 0.71, 0.70 |
| Up to 3 votes, hot at the second write | 0.12 | | 0.49 | | 0.71 |
| Up to 7 votes, hot at 2 votes, one slot per 16 (kept) | 0.11 | 0.59 | 0.45 | 0.33 | 0.70 |
| The same with one slot per 8 | 0.13 | 0.60 | 0.51 | 0.45 | |

Through NBD the gain appears only after about two passes. The last four of seven rounds gave 33,700 against 29,500
writes/s on one machine, and the last four of nine 37,400 against 34,200 on another. The earlier rounds gave 0.92x and 1.0x.

Preferring runs of 8 or 16, ranking regions by their longest run, and choosing among 1/256 of the regions each changed
the count by at most 0.02. Mixing hot and cold blocks while empty regions exist lowers it from 0.09 to 0.05 in the first
pass at 25% full, raises it from 0.10 to 0.12 in the next ones, and leaves the steady state as it is. It would improve
only short benchmarks, and was not kept.

## What was not built

A cleaner would read and rewrite regions that are 73% live at 90% full: 3.7 blocks read and 3.7 written
for each new one, or about 15 µs of disk time against 8 µs for filling holes. Reading a region and
writing it back with its holes filled costs the same. Both also add a background task that can fall
behind.

## Other attempts

Through NBD at 90% full, uniform, on an idle machine, three alternating rounds:

| | Writes/s | p99, ms |
|---|---|---|
| One group in flight (kept) | 46k to 47k | 7.8 to 8.1 |
| Two groups | 45k to 46k | 8.7 to 8.9 |
| Four groups | 42k to 45k | 9.4 to 10.0 |
| Up to 128 inline blocks, so that the holes are filled in the background | 38k to 44k | 9.2 to 10.7 |

The disk is the limit in every row. On a slower host its counters showed 50,000 to 72,000 write requests and
about 1,000 flushes per second, 0.66 to 0.74 requests per block and copy, and 120 requests queued. Plain random
writes without any flush reached 77,000 to 83,000 there.

A cleaner might be cheap if reads and writes used separate resources of the disk. They do not: fio got 77,000
writes per second alone, and 40,000 each when mixed with reads.

Keeping hot blocks only in the log until a checkpoint was estimated, not built. At 9.5 µs per request and
1.7 µs per block it would take a Zipf write from between 6.6 and 7.9 µs of disk time to 5.8. It needs a new
kind of group, and does nothing for uniform writes.

More spare space is the only lever that works for every distribution. It was not taken: an average server of
the zone receives 1,300 writes per second, under 2% of what an aged store sustains, and the 12% of disk computed
below would be paid on every server. An operator gets the same effect by filling the stores less.

## Large reads of overwritten data

Each small overwrite moves one block out of a contiguous range and cuts the range in two. After about one
overwrite per six blocks, 1 MiB reads arrived at the disk as requests of 15 KiB. A request costs about as much
as four blocks, so the loader now sorts the blocks by location and reads across gaps of up to three. That gave
requests of 27 KiB, and 1,395 and 1,130 MiB/s against 979 and 1,075 on a busy machine. On an idle one, together
with huge pages, it gave 1,304 (worst 1,282) against 1,003 (973). A failed request is repeated without its gaps,
so that a bad sector in unused space damages no block.

A volume whose blocks have all been overwritten at random has no such ranges, and reads sequentially at about
the rate of random 4 KiB reads: 385 MiB/s at 90% full on the busy machine. Large writes to that store reached
186 MiB/s for three copies, at 85,000 requests per second.

## Result

The target of half the empty store's throughput at 90% full is **missed** for a single saturated store
on this disk; [the manual](../reports/figures-of-earlier-releases.md#an-aged-store) has the figures. With 14% of the blocks
free, a released block has a free neighbour about a third of the time, which bounds any policy that
moves no data at about 0.67 requests per block for uniform overwrites. Large writes suffer most, since
they too are split into holes. The median of lone writes hardly changes, because they are acknowledged
from the log.

The bound in full: a freed block starts a new run unless a neighbour is free, and joins two runs if both
are. With a free share f, at most 2f / (1 - f) free neighbours border the average live block, so at least
1 - 2f / (1 - f) runs arise per write, and each costs a request. That is 0.67 at f = 0.143, against 0.69
measured. Three copies on a disk that does about 85,000 random writes per second then allow 41,000 writes per
second before any log write or flush, where half of the empty cluster's rate is 42,000. Reaching 0.4
requests would take f = 0.23, or 12% more disk per capacity. Bridging the gap between two holes by reading
and rewriting the live blocks saves one write request and adds one read request.

On a disk whose random and sequential writes cost the same, ageing would not matter.
