# What a heal costs, and what sets its duration

## Problem

After a cut of 30% of 900 servers on one machine, three copies took 15 to 16.5 s, against 13 s before the fixes of 0.4.0. Untouched volumes' p99 was several times
the baseline, and nobody had profiled the first two seconds. [rejoin-cost.md](rejoin-cost.md) has the earlier work.

## The fixes did not slow the heal

`bench/mass_fault.py --servers 900 --warm-up 5s --baseline 8s --fault 10s`, alternately on an otherwise idle 32-core virtual machine. Both programs also logged the scheduler's counts twice a second.

| | `c01738a9`, before the fixes | `37b3ab01`, with all of them |
|---|---|---|
| Three copies, s | 13.1, 14.8, 14.1 | 13.7, 12.4, 13.2 |
| Cores that the host took away from the fault on | 0.8, 4.3, 3.9 | 4.3, 0.1, 0.3 |
| TCP segments beyond the baseline in the heal, thousands | 1,010, 850, 953 | 930, 987, 980 |
| CPU seconds of the config replicas' main threads, likewise | 4.5, 4.6, 4.9 | 5.2, 4.6, 5.0 |

The duration follows the stolen time, and in the [earlier comparison](../reports/cost-of-the-fixes-of-0.4.0.md) the newer code had lost more of it in every run.

It did so because of a mistake in the pacing. The scheduler started no rejoin in a tick at which a stalled volume was queued. But a stall report is evaluated after the timers of its iteration,
so any report in the same iteration counted. A busy leader has long iterations, and nearly always one report. With 900 servers on 16 cores, 1 to 4 ticks in each half second started changes
during the first 5 s of rejoins, where an idle leader had 22. The token bucket holds 100 ms, so rejoins ran at half of their rate, in bursts of about 370.

## Changes

| Change | Reason | Gain by itself |
|---|---|---|
| Only stalls that an evaluation has left over hold rejoins back | Above | Not timed alone. The trace lost about 2 s to it |
| The hold-down after a cut is 2 s, not 3 s | A connection times out after 3 s and its retransmission intervals double, so it is silent for at most 2 s after the heal. A dial repeats its SYN within 1 s | The first rejoin starts 1 s earlier |
| The leader asks how much a volume has missed during the hold-down, in one command for each server and 0.5 s | It asked each head again for each returning neighbor, at the moment at which the rejoins began | Three commands for a head if the servers return within 1 s. Before, 225 servers got about 3,000 in all |
| The volumes that missed most rejoin first | Their copies overlap the other rejoins | Not timed: no volume of this benchmark misses more than 140 KiB |
| A grant is raised beyond its preferred rate only if the copy takes over 0.5 s | A raise costs two commands, a sync and a report, and a catch-up of one block takes 0.1 s | Three packets for each such copy, while the budget has room |
| After a report, the leader visits only the grants that are below their preferred rate | It visited all of them, up to 2,300 | Not timed |
| A new bulk connection between servers probes no other lane | Up to four packets for each pair's first catch-up | About 10,000 of 116,000 packets with 225 servers, by the count below |

The hold-down protects against flapping for 1 s less. A third failure still adds the penalty's hold-down.

## Result

The same benchmark, alternately, on `726018f7` without and with all of these changes. The host took at most 0.1 cores away, so the mistake in the pacing had little effect in these runs.

| | Before | After |
|---|---|---|
| Three copies, s | 12.1, 11.9, 11.7 | 10.2, 10.6, 10.9 |
| Two copies, s | 7.1, 7.2, 6.9 | 6.0, 6.3, 6.7 |
| Untouched p99 in the heal, ms | 22, 19, 20 | 23, 24, 20 |
| The same against the baseline | 6.0x, 5.5x, 5.8x | 7.1x, 7.5x, 6.6x |
| Write p99 from the cut on, ms | 306, 310, 220 | 256, 294, 289 |
| CPU seconds of the cut and the heal, beyond the baseline | 92, 85, 80 | 85, 88, 87 |
| TCP segments beyond the baseline in the heal, thousands | 1,074, 1,073, 1,084 | 1,083, 1,111, 1,116 |

**The heal is 1.3 s shorter, and no cheaper.** The same work in less time raises the untouched p99 a little, and a baseline that was 10% lower, for an unknown reason, raises its ratio.
The saved packets do not show in the total. The busiest volumes now get their third member earlier, which adds writes; that this hides the saving is a guess.

## Where a rejoin's time goes

225 real servers at `37b3ab01`, 6,000 rejoins and 7,000 catch-ups, with a counter for each loop iteration by the event that woke it. The figures are beyond the fault-free rate, and the
chains' missing third writes lower the total.

| Storage servers, woken by | CPU seconds | Packets sent for it |
|---|---|---|
| The steps of the change | 4.8 | 78,000, for 92,000 messages |
| The leader's commands | 1.5 | 13,600 reports; the leader sent 12,800 |
| Block requests, replies and their timers | 1.6 | 14,200 |
| The peer monitor's ticks | 1.4 | 6,500 |
| Disk completions, accepted connections, and probes of connections | 1.1 | 19,000 probes |
| Dials, 2,950 of them for the bulk lane | 0.4 | |
| All | 9.1 | 116,000 |

The gateways took 1.0 s and the config replicas 2.0 s. No function stands out: a process that sleeps between two messages finds its caches cold, and the allocator alone has 14%.

The leader's thread is as flat. With 900 servers, evaluating volumes has 13% of its time in the heal, the scheduler 15%, reports 10%, the detection of slow servers 7% and heartbeats 6%.
`operator new` has 10%, across all of them.

## The first two seconds

With 450 servers the storage processes use 4.5 cores more than their 5.3, for 1 s. A quarter of that is dialing, handshakes and closing; the dials that were pending in the outage all
succeed within one SYN interval. With 225 servers, the peer monitor's ticks took 1.4 of 2.6 CPU seconds, and its probes 0.7. No server registers again after a cut. All of this was without TLS.

## Options that lost

| Option | Why |
|---|---|
| Start all rejoins of a joining server together, or 40 at a time | Only the first step shares packets. The second members differ, so their answers arrive apart: 76,900 packets against 77,900, and the same CPU time |
| Hold the steps of a pair's volumes for each other | A pair has two or three, so it could save a quarter of the steps' packets at most. Each volume would stay sealed until the slowest has answered. Not built |
| Rejoin during the hold-down | The probe proves only the head's link to the joining server. Its links to the second member and the gateway may still be in backoff. Not built |
| No status request for a small volume | Only this benchmark has such volumes |

## What stands in the way

| Figure | Obstacle | Measurement |
|---|---|---|
| 40 CPU seconds for the cut and the heal | Four round trips for each rejoin, and five packets for each catch-up of one block. Neither shares much, because a pair of servers has few volumes | The heal alone took 35 to 66 s with 900 servers |
| | Not probing the head's successor until the first timeout would save two packets. Sealing and preparing it in one request would save two more, and needs a new safety rule | Not built |
| Untouched p99 of 1.2x | The rejoins need about 7 of the 32 cores that the guests use too | 14 to 36 ms in those seconds, against 3 ms |
| Three copies in 6.5 s | The leader hears the servers after 1 s, holds them down for 2 s, and spreads the rejoins over 6 s | A shorter spread raises the untouched p99 |
