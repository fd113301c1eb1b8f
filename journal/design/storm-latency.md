# Write latency through a storm

## Problem

A 30% cut stalls the writes of 64% of the volumes. Over a storm of 150 s, each second of that stall is
0.4% of all writes, so its length decides the p99. With 900 servers on one machine the untouched volumes'
p99 also rose 1.7 to 15 times.

The instruments were a p99 for each second, `perf` by role, and a temporary count of messages by type.
The profiles were flat: a message costs about 25 µs to send and more to wake its receiver, and the work
that it carries is small beside that. No event loop or group commit was monopolized. The untouched p99
followed the machine's total CPU use, second by second.

## Result

900 servers, 60,000 volumes, 25,000 requests/s, cuts of 30 s, tmpfs. The old and new versions (3e1df86 and
5bb7288) ran alternately on an idle machine. The new one also has the bounds on pings and probes of
[separate-machines.md](../reports/separate-machines.md).

| | Random cut: old | New | Racks: old | New | With the leader: old | New |
|---|---|---|---|---|---|---|
| Untouched p99 against the baseline | 6.35x | 1.75x | 3.80x | 1.74x | 23.9x | 5.94x |
| Touched volumes' write p99 | 2.42 s | 1.11 s | 1.73 s | 1.11 s | 3.69 s | 2.95 s |
| Resume, p99 | 2.99 s | 1.39 s | 2.28 s | 1.40 s | 4.50 s | 3.46 s |
| Three copies after | 20.3 s | 18.0 s | 19.2 s | 16.2 s | 18.2 s | 17.0 s |

What remains of a stall is mostly the failure timeout.

## Changes

A run with 900 servers needs the whole machine, so the first five rows were measured only together: the
median stall in the first second of a cut fell from 1.95 to 1.17 s. The others each have a figure of their
own, from one run on a shared machine.

| Finding | Change | Gain |
|---|---|---|
| All changes advanced together, so busy volumes finished as late as idle ones | Older and busier stalls first, 768 new changes per loop iteration | |
| A report took three loop iterations to become the next command | One iteration | |
| The timeouts of one cut were spread over 250 ms, and the first changes chose members that then failed | A common verdict | |
| The gateway learned of an epoch before its head was active. Its whole backlog was refused and sent again | The member holds the requests | |
| Members were told of each promotion, which none of them uses | They are not | |
| A volume that was idle at the cut waited 150 ms before it reported a member that was known to be unreachable | It reports at once | Touched p99 during the cut: 220 to about 40 ms |
| Rejoins in volume order gave one command per message | Batches by returning server | About six per message; all rejoined after 14 s instead of 22 s, together with the rows above |
| After 400 kills each gateway thread dialed every closed server five times a second: up to 60,000 dials/s, 3.5 cores | Once a second, and only while a volume needs it | Not measured alone |
| Back-to-back small commits kept etcd at 1.7 cores | 50 a second, unless full or awaited | About 0.8 cores in a comparable phase |
| With 22,000 stalled volumes, over half of the leader's time went to stall reports and to evaluations that could decide nothing. It finished 2,000 changes a second | Servers report a quarter of their stalls per heartbeat; repeated evaluations are rate-limited | Leader before the verdict: 0.7 to 0.4 cores. The rate of changes did not rise on shared cores |

The last one does not show at 25,000 requests/s, where most volumes are idle in the first second. It
appeared with uniform load and a failure timeout of 8 s, which stalls as many volumes at once as the full
zone's load does.

## Tried and not kept

**Slower rejoins.** The guess was that the burst of rejoins causes the untouched volumes' latency during
the heal. With 300 servers on 12 cores:

| Changes in flight | Cut | Untouched p99 | Three copies after |
|---|---|---|---|
| 1,024 (default) | 8 s | 6.0x | 5.6 s |
| 128 | 15 s | 3.7x | 12.3 s |
| 32 | 15 s | 2.8x | 20.0 s |

Even 32 misses the target, because reconnecting and catch-ups of single blocks remain. The storm's cost is
fixed, while the full zone has twenty times this machine's foreground load to compare it with. The
default therefore keeps the faster heal.

## Not built at first

- **All chains within 5 s of a restart.** That is 10,000 changes a second, with their grants, promotions
  and deletions, beside 3,600 heartbeats. The leader reached 4,500 on idle volumes and 2,700 under load,
  with over a third of its time in `sendmsg`. [config-throughput.md](config-throughput.md) has later gains,
  with which this drill still took 18.5 s (untouched p99 4.7x), so the leader's CPU time is not its only limit.
- **Faster commits.** In the full zone one transaction of 1,024 records took about 170 ms, and the commit
  queue drained 4 s after the last proposal. Packing many records into one key would remove etcd's cost
  per key, but changes the store's format and needs compaction.

## Pacing the rejoins

Once the head ran the background changes and commits were cheap, the leader stopped being the limit. In the
drill `restart` with 900 servers, the scheduler took 6% of the config processes' time. CPU use by role, in cores:

| | Storage | Gateways | Leader | etcd |
|---|---|---|---|---|
| Before the fault | 16 | 3.4 | 0.5 | 0.2 |
| 400 servers down | 11 | 5.4 | 1.1 | 0.7 |
| Start, rejoin and catch-up | 22 | 3.5 | 1.1 | 0.3 |

The untouched p99 is normal in the second row and four to eight times as high in the third, in which the
machine is saturated. The servers' profile is as flat as without a fault: a fifth in `sendmsg`, and under
2% in dialing. Gateways spend an eighth of their time dialing the dead servers, but only while cores are
idle. About 130 core-seconds of recovery cannot both fit into 5 s and stay unnoticed on this machine.

A fixed number of changes in flight suited no size. One run each:

| Zone | Limit | Result |
|---|---|---|
| 900 servers, fault of 10 s | 3,600 | Last chain after 10.2 s; each change took 1 s; config p99 244 ms |
| The same | From 900, rising while changes take under 300 ms | 11.1 s; config p99 179 ms |
| 360 servers on separate machines | From 360, likewise | It stayed there for 6 s, because reconnecting made changes slow. It now starts at two per server |
| 30 servers, capped links | 1,024, then 120 | See [backfill-congestion.md](backfill-congestion.md) |

A limit in flight does not bound the rate when changes are fast. With 100 servers and a cut of 12 s:

| Changes per second and server | Highest untouched p99 of a second | Rejoined after | Three copies after |
|---|---|---|---|
| No limit (27) | 45 ms | 2.0 s | 3.9 s |
| 15 | 22 ms | 3.1 s | 3.7 s |
| 5 | 5.5 ms | 7.1 s | 7.5 s |

The rate is 12, the lowest at which the 50,000 chains of the restart of 400 servers can change in 5 s.

**The untouched p99 on one machine got worse.** From the previously published runs to 870fbd9, with 900 servers:

| | `partition` | `rack-partition` | `leader-partition` | `restart` |
|---|---|---|---|---|
| Untouched p99 against the baseline | 1.2x to 4.2x | 1.7x to 5.7x | 5.9x to 16x | 3.8x to 11x |
| Resume p99, or the last chain after the restart | 1.3 to 1.1 s | 1.4 to 1.0 s | 3.5 to 3.1 s | 18 to 10.7 s |

The slow leader had paced the rejoins at 2,700 a second. They now run at 4,000 to 7,000, and the head's
part of a change adds messages between servers. The shares of these two causes were not separated. The
pace is not all of it: with 100 servers, `recovery.max_chain_changes=8` lowered the ratio only from 3.4x to
2.9x, and healed in 23 s instead of 18 s. The next step would be to lower the rate while servers report a
rising scheduling delay, which their heartbeats already carry, and to count a delegated change's messages
and new connections. [recovery-pacing.md](recovery-pacing.md) continues from there.
