# Backfill on a congested network

## Problem

With every link capped at 400 Mbit/s, of which the load took half, a recovery raised the untouched
volumes' p99 sixteen times. The initial design says that servers use less than their grant when foreground
latency rises. The code did so only when a sync took over 20 ms, and then by a tenth. It had no signal from
the network, and the default budget of a server is four times such a link.

`bench/capped_links.py` reproduces this on one machine: 30 servers in six racks, with a FIFO queue for each
direction of each rack. At 400 Mbit/s the kernel's one `ifb` queue saturated a core, so the links have
100 Mbit/s and the load 3,050 writes/s.

## Options

| Option | Verdict |
|---|---|
| A lower rate while the server's own commit latency is high | One congested destination affects few of a source's samples, and large writes look like congestion |
| A rate controlled by delay | Five servers that start at 200 MiB/s queue 200 ms of a link before the first sample returns |
| A window of bytes in flight, controlled by delay | Chosen. It is clocked by the link, so it uses spare capacity and bounds the queue from the first reply |
| A lower traffic class | Added too: backfill connections have DSCP CS1 and the bulk band of `pfifo_fast`. It does nothing in a FIFO, and was not measured |

A probe follows each reply on its connection, and the destination echoes it at once. Its round trip covers
the source's socket and both links. Two consecutive probes that exceed 1.25 times the path's minimum by
0.4 ms shrink the window. Twenty sources with one block each still queue 6 ms at 100 Mbit/s, so a window
below one block becomes a pause. A slow disk at either end counts as congestion.

## The floor

Jitter, or a queue that guests cause themselves, closes the window too. Each grant therefore has a required
part that ignores it. A fixed floor of 90% would be far above a slow link. But the deadline allows 30 s plus
1.25 times the transfer time T, so the leader requires the share T / (1.1 T + 20 s): almost nothing for a
short catch-up, and 91% for a copy of hours. Rebalancing and scrub, which have no deadline, require 10%.

## Results

One run each, on 12 cores of a shared machine. The untouched p99 is the range of its values per second,
from the heal until three copies.

| | Untouched p99 | Three copies after |
|---|---|---|
| Before (1faff9f) | 0.2 to 4.2 s | 19.9 s |
| The window, with 15 s instead of 20 s in the floor | 13 ms to 1.2 s | 14.3 s |
| Also 120 instead of 1,024 chain changes at once, and 20 s | 7 to 48 ms | 10.9 s |

A run of the final code gave 5 to 125 ms and 11.1 s. The second and third rows also contain the delegation of background changes to the head. The guess that
copies alone filled the links was wrong. A thousand rejoins at once queued a second of messages on the
returning rack's link, and the floor then left little capacity to drain the writes behind them.

## What remains

- The p99 over the whole run is still far above 1.2 times the baseline. After the failure timeout, the
  touched volumes send a second of held writes at once, and untouched ones wait up to 0.4 s behind them.
  That is guest I/O. Pacing it would lengthen the touched volumes' stall by about as much as it lasted.
  That guess was too high, and the pacing was built later ([recovery-pacing.md](recovery-pacing.md)).
- A long recovery requires nearly its whole budget, so a budget above the spare capacity still fills a link.
