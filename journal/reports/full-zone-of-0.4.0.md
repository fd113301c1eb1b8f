# The full zone with 0.3.0 and 0.4.0

## The questions

These were written before the runs. One machine cannot answer them: its 900 servers share 32 cores, carry a twentieth of the load, and use neither disks nor TLS.

1. At 400,000 writes/s on 900 servers, is the write p99 through a cut of 30% and its heal lower with 0.4.0 than with 0.3.0, on the same machines?
2. How long do the stall and the heal take if the cut reaches all machines at once? The earlier runs' cuts took a second to spread, which is four times the detection.
3. What do the slowest writes wait for now?

A zone of 17 machines first checks the scripts, because the full one has 880 cores.

## Method

The machines, stores, settings and load are those of [the first table](where-the-time-goes.md#method), with these differences. Rebalancing and load relief are on, and the budgets are the defaults. The stores are on the
machines' root disks. Every machine drops the other side's packets from the same second of its clock, for 90 s, and the load ends 70 s after the heal. The relay uses only machines outside the cut.

`722d3f77` ran first and `7d480add` next, **once each**, on the same machines. `fsck` was not run.

## Result

**The machines were overloaded, so the runs do not answer the first question.** The hosts withheld more than a core from 56 and from 41 of the 150 storage machines, against 15 in the best earlier run. Both zones were
already falling behind before the cut. The newer one had the calmer machines at the median, and lacks the record of one client, whose host withheld over half of its cores: its p99 was 168 s, and it was stopped before it had read its volumes back.

No read was wrong and no request failed, in 90 million with each version.

| Milliseconds: p50, p99 | 0.3.0 | Its relay | 0.4.0 | Its relay |
|---|---|---|---|---|
| Write before the cut | 149, 41,000 | 82, 2,450 | 66, 33,000 | 44, 2,560 |
| Write to a volume with a reachable copy, from the cut on | 85, 65,000 | 65, 1,170 | 56, 50,000 | 48, 2,020 |
| The same in the first 5 s | 206, 83,000 | | 1,170, 51,000 | |

| Phase | 0.3.0: half, 90%, the last | 0.4.0 | Limit | Why the last were last |
|---|---|---|---|---|
| Create and prefill, 60 clients | 77, 80, 85 s | 88, 91, 99 s | About 30 s | The second prefill had two elections |
| From the cut to the exclusion | 1.2 s | **2.7 s** | 0.25 s | Not traced. The new allowances for pauses and starved hosts are the suspects |
| From the cut to its closure | 5.2 s | **12.4 s** | | Not traced; the leader's thread was 88 to 99% busy when it began |
| 90% of the volumes have three copies after the heal | 38 s | 22 s | 14 s, as in the first table | The leader's thread was about 90% busy in both |
| 45 returning machines have 98% of the bytes that they copied until the end | 52, 61, 63 s | 52, 57, 69 s | | Moves off slow servers continued throughout. The last machine of the second run lost 60% of its cores |

The stall of single volumes cannot be told from their backlog. Neither zone had three copies of every volume at the end: about 1,200 and 1,000 lacked one, and in the second run **about 100 had one copy for the last 50 s**. The simulator later showed [a likely cause](../bugs/only-copy-on-a-slow-server.md).

| Share of a machine's four cores, before the cut: 0.3.0; 0.4.0 | Storage | Client |
|---|---|---|
| Computing: Catena in user space | 14%; 13% | 11%; 10%, and 7% for the generator |
| Sending and disk requests: Catena in the kernel | 11%; 11% | 7%; 7% |
| Sending: the tunnel | 15%; 15% | 12%; 12% |
| Kernel threads, and the machine's own services | 22%; 23% | 17%; 17% |
| Withheld by the host: mean, and worst | 22%, 73%; 18%, 77% | 24%, 68%; 17%, 59% |
| Idle, in which the disk of a storage machine had a request 61% of the time | 21%; 24% | 28%; 33% |

| Counts | 0.3.0 | 0.4.0 |
|---|---|---|
| A server's thread runs; waits for a core | 16%; 40% | 16%; 35% |
| Packets for each record | 1.9 | 1.8 |
| A gateway's probes a second, before the cut | 853 | 442 |
| Chain changes from the cut on | 142,000 | 102,000 |
| Servers out of their chains in the 30 s before the cut, sampled every 6 s | 1 to 19 | 0 to 1 |
| Elections under the load | 3 | 2 |

The drill counted only 1.3 GiB of missed blocks for 0.4.0, against 31 GiB, and so failed `copied_bytes` with 29.5x, although both copied 39 to 40 GiB. It asks the leader for the times of the rejoins, and that leader was elected after them; this explanation is a guess.

## What stands in the way

- **The typical write waits for the network and for cores:** its median is 1.2 to 1.5 times the relay's.
- **The slowest wait in their guests.** A write needs all three members and its own gateway's machine. Over a quarter of the machines were slow, so a busy volume had no fast chain to move to, and a slow client cannot move at all.
  [Leaving the busiest chains](../design/load-relief.md) did not help reliably in the simulator.
- **The leader still yields without a fault,** and a mass outage's verdict is slower than before in such a zone.

## A small zone

The check of the scripts ran 60 servers on 10 machines at the same load for each server, with a cut of 40 s. With `37b3ab01`, one pause of 230 ms, against a tolerance of 223 ms, took a host out of its chains 11 s before the cut.
More volumes then had no reachable copy, and the p99 from the cut on was 268 ms, against 78 ms with 0.3.0, which evicted nobody just before its cut. That led to [the rule for brief pauses](../design/brief-pauses.md).

The machines cost 300 core-hours in all.
