# A simulator with capacity

## Problem

In the seeded simulator code runs in zero time, and overload is a delay that the seed draws. It cannot give a latency, and
it cannot show a loop such as "a verdict causes changes, which load a server, which causes the next verdict". Quick
eviction creates such loops, and real machines are too few and too noisy to sweep thresholds on.

## Options

| Question | Options | Choice |
|---|---|---|
| Extend `Cluster`, or build a second zone | The monitors keep a set of servers in 64 bits and a record of every request | A second zone on the same loops, transport and metadata store. Reads are still checked against acknowledged writes |
| A model of the store, or the real one | A model would be faster, but group commit and checkpoints make the tail | The real store. `MemoryDisk` would need about 60 MB per server, so the disk drops each block's trailing zeroes, and a guest block is an 8-byte tag |
| A link as an unbounded queue | Heartbeats would wait seconds behind data, which no real network does | A drop-tail queue of 20 ms, and TCP's retransmission timers per connection. Heartbeats then survive a capped link, as they did on real hosts |
| Measured or modelled processor time | Measured time cannot be replayed, and varies with the machine's load | Modelled, from the 0.2 cores per server of `lone-write-cost.md`. Measuring is an option for the leader |

A profile of the simulator is flat and bound by cache misses: 60 to 90 µs per guest request.

## Does it match real processes?

Commit `02ec3a5`, whose detection is that of `f22f599`; 60 servers on 20 hosts, 4,020 volumes, 38,400 requests/s, faults
of 8 s, seed 1. The fault-free p99 is 1.40 ms. No cost was fitted to these results.

| Fault | Longest request | Worst p99 from 2 s on | Real processes, `f22f599` |
|---|---|---|---|
| Crash | 399 ms | 1.0x | 347 to 388 ms |
| Hang | 1,130 ms | 1.0x | 1,018 to 1,099 ms |
| Host cut off | 1,179 ms | 1.0x | 1.1 s |
| Pauses of 20 in 50 ms | 25 ms | 12x | 16 to 18x |
| Pauses of 300 in 700 ms | 335 ms | 185x | 215 to 260x |
| 50 ms of delay | 242 ms | 37x | 8x, of a longer base |
| 5% loss | 7.7 s | 4,729x | 26x |
| Disk ten times slower | 20 ms | 8.5x | |
| Hung disk | 2.4 s | 526x | |
| Link capped at 75% of its load | 8.7 s | 4,810x | p99 12 s |
| Packets over 1,400 bytes lost | 10.3 s | 5,851x | Stalls for minutes |
| Sent packets lost; received packets lost | 1.2 s; 3.7 s | 1.0x; 1,539x | |
| One server cut off from two neighbors | 6.3 s | 3,479x; two healthy servers evicted | A healthy neighbor is evicted first |
| Two hosts short of CPU | 33 ms | 11x | 4x |
| The leader cannot reach two survivors | 8.4 s, the whole fault | 5,057x | Stalls until it heals |

Loss is the one clear mismatch. The model stops a connection at each lost packet, and half of the losses wait for
the 200 ms timeout, also on a busy connection, where real TCP keeps sending and repairs most losses within a round trip. The busiest
volume's connection therefore collapses. That errs on the hard side for a latency target, so it was left.
