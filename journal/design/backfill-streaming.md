# Backfill without a round trip per batch

## Problem

The destination requested one batch of 256 KiB at a time. With a round trip of 3 ms, as measured between
separate machines, a copy could reach only a third of a server's default budget, which the stated heal
time assumes that it can use.

## Options

| Option | Verdict |
|---|---|
| Batches of several MiB | In a fragmented store, a burst of hundreds of reads ahead of the guests' requests |
| Several requests in flight | The destination cannot know where the next batch starts |
| The source continues by itself for up to 16 batches | Chosen. It still reads one batch at a time. |

Each continuation names the block at which it starts. Otherwise the reply after a lost one would make the
destination skip blocks.

| MiB/s | One batch per request | 16 |
|---|---|---|
| Simulated, round trip of 3 ms, 3.5 MiB including the grant and the report | 69 | 368 |
| Loopback on a busy machine, sequential volume | 373 | 472 |
| The same, fragmented volume | 197 | 202 |
| The same, sparse volume | 194 | 198 |

On loopback the 64 scattered reads of a batch dominate, so fragmented volumes gain nothing. A real delay
was not measured, because the machine's kernel has no `netem`.

One consequence was overlooked. A source that missed the cancellation of its grant used to stop with the
destination's requests, but now sends up to 15 more batches. The simulator found that as an exceeded
budget in 23 of a million seeds, and the source now confirms each cancellation.

Scrub still takes a round trip per batch. It may use only a tenth of the budget, and is faster than that.

## Block status

A query used the backfill scan, which lists up to 3,264 blocks with their versions even if the client
wants one extent, and reads every map page of a dense volume. `find_allocated` stops after the requested
number of intervals, and answers from the directory for a page that is all data or has none.

`qemu-img map` asks for one extent at a time. For 57,000 extents on a busy machine, with polling off and
other changes between the two builds, it took 10.6 s instead of 20.9 s, and the servers 2.3 s of CPU instead
of 8.8 s. What remains is one round trip per extent; `nbdinfo --map` needs 0.04 s for the same volume.
