# Pacing rejoins and resumed volumes

The pacer of resumed volumes has since been replaced ([backlog-drain.md](backlog-drain.md)), and so has the latency controller of rejoins ([rejoin-cost.md](rejoin-cost.md)).

## Problem

Untouched volumes must keep their latency. With 900 servers on one machine their p99 was 4 to 16 times the
baseline, and it had become worse when rejoins became faster ([storm-latency.md](storm-latency.md)). A p99
for each second showed two separate peaks in a cut of 30 s:

| Period | Untouched p99 | Servers' CPU, cores |
|---|---|---|
| No fault | 4 to 9 ms | 12 to 14 |
| The second in which the touched volumes resume | 35 ms | 16.5 |
| 39,000 rejoins in 8 s | 41 to 60 ms | 19 to 23 |
| Catch-ups alone | 8 to 10 ms | 16 |

So the chain changes cost more than the copies, and only the copies had a budget that yields to guests. A
counter for each message type gave about 28 packets for a rejoin with its catch-up, as many as five writes.

Identical runs on this machine differ by a factor of two or more, with the CPU time that the host withholds:
three stolen cores raise the fault-free p99 from 4 to 12 ms. The comparisons below therefore use separate
machines or counts of packets where they can.

## Rejoins

| Option | Verdict |
|---|---|
| A fixed low rate | An idle zone, or one with spare capacity, would stay at two copies for no gain |
| A rate in proportion to guests' requests | It is highest exactly when the zone is fullest |
| A rate controlled by the changes' own duration | It includes the batching of commits, and slows a zone without guests |
| A rate controlled by the servers' scheduling delay | It sees the processor, but not links or disks |
| A rate controlled by guests' write latency, above a floor | Chosen |

Each server already timed four round trips a second to a successor, to choose when it forwards. Its
heartbeat now carries the last one plus a sync. The leader takes the zone's p90 four times a second, and
compares it with the median of the periods in which no change waited. A median is needed, because the
seconds after a fault also count as such periods. A running estimate of the quantile was rejected on paper:
it rises twenty times faster than it falls.

The floor is 1.25 changes a second for each server. The 50,000 chains of a restart of 400 servers then take
44 s, which leaves room within the 60 s for three copies. The heal deadline counts the floor as a budget. The
limit on running changes no longer adapts, since the rate does.

120 servers on 31 machines, 53,000 writes/s, a cut of 36 servers for 20 s, default budgets, one run each:

| | Before (811164a) | Paced rejoins | And backlogs at a fixed 1.5 times |
|---|---|---|---|
| Untouched p99 against the baseline | 1.94x | 1.32x | 1.36x |
| Its highest second during the heal | 193 ms | 106 ms | 85 ms |
| Its second after the cut | 147 ms | 143 ms | 48 ms |
| Touched volumes' write p99.9 | 0.99 s | 0.96 s | 1.46 s |
| Two copies everywhere after | 4.8 s | 8.4 s | 9.6 s |
| Three copies after | 11.6 s | 28.8 s | 39.6 s |

The last two columns also have the cheaper rejoins below. On one machine with 300 servers the pacing alone
took the heal's seconds from 90 to 185 ms down to 5 to 17 ms, and the heal from 6 to 25 s.

**The price is the heal time, and the target that every restarted server has its chains within 5 s.** Both
cannot be had on this hardware: 50,000 changes in 5 s are 16 to 32 cores of work. The promise is the latency,
so that is the default, and `recovery.chain_changes_per_minute = 720` chooses the other. With it the zone
above healed a cut of 6 s in 9 s, at 2.4 times the untouched p99.

### Cheaper rejoins

| Change | Gain |
|---|---|
| Changes with the same joining server and the same head start together | About 24 packets for each instead of 28 |
| All changes of a joining server start together | The same 24, in larger bursts. Servers answer each message as it arrives, so the steps drift apart. Not kept |
| The leader no longer sends the committed record of a delegated change to its members | Three commands, syncs and reports fewer. A drain has 34 messages instead of 37 |
| Background records are committed ten times a second instead of fifty | etcd during the heal: 0.6 to 0.3 cores |

The third had a hole, which a review found. Members then never got a current list of retained replicas. It
grew with each move, and the stored form cut off the newest entry, which a rebuild needs. The delegation now
carries the list.

Not built, at 5 to 10% of the packets each: no probe of the head's successor, the session table inside the
Prepare, and no status after the Prepare. The last one covers a slow joining disk.

## Resumed volumes

After a stall of 1 s, 64% of the volumes send a second of requests at once. The earlier estimate was that
pacing them would add 1 to 2 s to the stall. It adds less, because each volume's oldest requests go in its
first turn.

With each rack behind a FIFO link of 100 Mbit/s, one run each:

| Total rate of a gateway | Untouched p99 after the cut | Touched p99 | Longest stall |
|---|---|---|---|
| Unlimited | 390 ms | 0.77 s | 1.11 s |
| About 1.75 times its usual rate | 390 ms | 0.86 s | 1.46 s |
| About 1.35 times | 62 ms | 0.86 s | 1.44 s |
| 3 times, falling to 1.25 with the other volumes' latency | 80 ms | 0.86 s | 1.50 s |

A fixed factor must be below the spare capacity, which no gateway knows, and then it delays the touched
volumes where capacity is ample: see the last column of the table before. A limit on requests in flight would
adapt by itself, but a volume that stalls again would hold its share. Keeping rate times latency constant is
the same limit without that accounting. On the 31 machines, with a cut of 6 s:

| | Unlimited | Adaptive |
|---|---|---|
| Untouched p99 in the second after the cut | 199 ms | 96 ms |
| Touched p99, and resume p99 | 0.95, 1.29 s | 0.94, 1.26 s |

Two runs at 94,000 writes/s said nothing, because the busiest volumes fell behind before the fault.

A review found two mistakes in the first version. The wait for a turn was reported as a stall of the chain.
And the usual rate decayed while all of a gateway's volumes were stalled, so it resumed at 200 requests a
second.

## Result

The untouched p99 against the baseline on one machine, one run each. The two other cuts with 900 servers lasted 30 s
before and 90 s after, and the cut with 100 servers 60 and 90 s. A longer cut lowers the ratio by itself.

| | `870fbd9` | `d712349` |
|---|---|---|
| 900 servers: `partition`, `rack-partition`, `leader-partition`, `restart` | 4.2x, 5.7x, 16x, 11x | 0.93x, 1.30x, 3.0x, 4.5x |
| 100 servers: `partition`, `return`, `loss`, `flapping` | 3.4x, 1.40x, 1.85x, 8.9x | 1.15x, 1.08x, 1.33x, 1.69x |
| Capped links, as the p99 itself | 281 ms | 10 ms |
| The last chain after `restart` | 10.7 s | 36 s, or 6.4 s at full speed |

The independent check found that a zone of eight servers never paced. It gave fewer than the 20 samples a second
that counted as load, so the threshold now follows the number of servers.

## What remains on one machine

- **Killing and starting processes** is part of the drill `restart`. With 133 of 300 servers on 12 cores,
  their exit took 2 cores for half a second and their start 1 to 2 cores for 2 s, while no core was idle.
  Those seconds alone are over 1% of a run. Separate machines do not share that cost.
- **The chains of busy volumes** must change within a second of the verdict, at 4,000 to 8,000 a second.
- **Cut-off gateways** send their whole backlog after the heal, at up to three times their usual rate. They have no
  other volumes whose latency could slow them, and they do not see that of other gateways.
- **At the floor,** rejoins still add a fifth to the servers' CPU time, and at two thirds of the cores the p99
  rises steeply with it.
- **Shorter scheduler slices** (`sched_setattr`, 0.1 or 0.5 ms instead of 2.8 ms) lowered the p99 by up to a
  fifth, for a gateway beside busy processes and for 300 servers. That is within the noise, so it was not kept.
