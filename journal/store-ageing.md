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

## What was not built

A cleaner would read and rewrite regions that are 73% live at 90% full: 3.7 blocks read and 3.7 written
for each new one, or about 15 µs of disk time against 8 µs for filling holes. Reading a region and
writing it back with its holes filled costs the same. Both also add a background task that can fall
behind.

## Result

The target of half the empty store's throughput at 90% full is **missed** for a single saturated store
on this disk; [the manual](../docs/store-performance.md#an-aged-store) has the figures. With 14% of the blocks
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
