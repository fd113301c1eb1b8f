# Small commits beside bulk data

## Problem

Groups become durable in log order, and the store wrote every record at once. A lone write therefore
waited for all bulk data that had arrived before it. Gateways can pace their own large writes, but not
backfill, and only after a round trip.

## Options

| Option | Verdict |
|---|---|
| Log a large record before its data is durable, and track the data per volume | A commit entry could become durable before the data that it commits. Not built. |
| I/O priorities | They reorder only while the device's queue of 256 requests is full. Not built. |
| Hold large records in per-volume queues ahead of the journal | Chosen. The format and recovery are unchanged. |

The price is a weaker contract: a crash keeps a prefix of each volume's mutations, not of all. The server
needs one order across volumes, that its own metadata is never overtaken, and a test checks that.

One store, 500 lone writes/s beside 28 MiB of 256 KiB writes. First on a machine with a load average of
90, two runs each:

| Bulk data in flight | Lone write, p50 | Bulk MiB/s |
|---|---|---|
| Unlimited | 24 and 63 ms | 1,517 and 605 |
| 2 MiB | 3.0 and 67 ms (the second disturbed) | 877 and 44 |
| 512 KiB | 0.9 and 1.8 ms | 536 and 284 |
| 256 KiB | 1.0 and 1.7 ms | 282 and 188 |

256 KiB gains no latency and loses bandwidth, so the limit is 512 KiB for a second after a small request,
and else 4 MiB. Then with the machine to itself, three runs each:

| | p50 | p99 | Bulk MiB/s |
|---|---|---|---|
| Alone | 0.36 to 0.37 ms | 0.82 to 0.93 ms | |
| Unlimited | 23 to 28 ms | 43 to 45 ms | 1,324 to 1,493 |
| Chosen | 0.39 to 0.43 ms | 0.97 to 1.4 ms | 1,020 to 1,137 |

Bulk writers lose about a fifth while they share the store. Servers that share one device still wait for
each other's bulk data; the gateways handle that ([gateway-flow-control.md](gateway-flow-control.md)).

## Other suspects

Checkpoints do not explain the open-loop tail. On tmpfs, where only the store itself can delay a write,
7,000 writes/s of 12 KiB had a p99 of 0.2 ms and a maximum of 1.1 ms across several checkpoints. A
checkpoint keeps at most 512 KiB of pages in flight. Bursts of metadata were not measured: a chain
change of 200 replicas is an estimated 100 KiB of log, less than one large record.

## Small stores

A store of 64 MiB had a log of 2 MiB, too small for inline data. Its log is now 8 MiB, which makes the
file 7% larger.

| 85% full, 200 replicas, 1,300 writes/s | Flushes per write | Write requests | p50, median of 8 runs |
|---|---|---|---|
| 2 MiB log | 1.82 | 1.89 | 374 µs |
| 2 MiB log with inline data (one run) | 0.94 | 1.39 | 364 µs, with twice the checkpoints |
| 8 MiB log with inline data | 0.93 | 1.38 | 350 µs |

In a cluster of six such stores, checkpoints fell from 253 to 141 in 10 s, and no call ever waited for
room. Three quarters of a server's CPU time there is the kernel's, and no function of the store reaches 1%.
