# The runs on separate machines for the first release

The complete tables, with the verdicts of that time: untouched latency was pooled over each run.

| Zone | Commit | 90 s cut of 30% of the servers |
|---|---|---|
| [360 servers](#360-servers), 160,000 writes/s, 87 machines | `5c5d6a6` | Both runs met every target |
| [The full zone](#the-full-zone): 900 servers, 60,000 volumes, 400,000 writes/s, 215 machines | `328c96a` | **99% of the volumes resumed within 3.5 s at best, and within 15 s with one overloaded machine. The target is 3 s** |

No read was wrong and no acknowledged write was lost in any run. **The current code has not run at the full
size.** `328c96a` lacks the pacing of rejoins and backlogs, the automatic drain of slow servers, and the
longer verdicts under congestion. Since `5c5d6a6`, only the admin API's answers and the pacing in small zones have
changed. [recovery.md](../../docs/recovery.md) has the drills on one machine.

## Method

| Role | Cores | Processes on each machine | Machines: full zone | 360 servers |
|---|---|---|---|---|
| Storage, in 30 racks | 4 | 6 servers with a 1 GiB store, 85% full | 150 | 60 |
| Config | 8 | A replica and its etcd member | 5 | 3 |
| Client | 4 | A gateway with 1,000 thin 1 GiB volumes, and its load generator | 60 | 24 |

The machines are virtual, with AMD EPYC cores and 4 GiB for each. The network is a user-space tunnel that
takes about half a core of each machine, and sets most of the latency. Speeds vary between runs and between
machines. The full zone held 765 GiB, not 2 PB.

The zones were deployed with `catena init` and `catena host start`, with TLS. Three settings differed from
the defaults: `max_poll_duration = 0` and `gateway.thread_count = 2` for the small machines, and no
rebalancing, for `fsck`. The figures are from the [drill](../../docs/drills.md#on-separate-machines), with this on each
client:

```sh
catena drill record --state drill.state --output client.record --victims "$victims" \
    --rate 7410 --read-fraction 0.1 --volume-skew 0.8 --depth 64
```

In the tables of faults each column is one run under the full load, and misses are bold. In a cut, about 2.7%
of the volumes lose all three copies and wait for the heal. They put the p99 of all writes at up to 47 s.

## 360 servers

The four runs verified 111 million requests. No running server was evicted, and `catena fsck` after the last
found no leaked, damaged or diverged data in any store.

| | Target | 90 s cut of 108 servers | The same of others | Power loss of 156 for 20 s | 12 lost, and 12 more return mid-replacement |
|---|---|---|---|---|---|
| Zone budget | | 20 GiB/s | 104 MiB/s | 679 MiB/s | 200 MiB/s |
| Writes before the fault: p50, p99, p99.9 | | 28, 100, 149 ms | 37, 122, 170 ms | 37, 107, 145 ms | 33, 104, 145 ms |
| Wrong reads, lost writes, errors | 0 | 0 | 0 | 0 | 0 |
| Untouched p99 against the baseline | 1.2x | 1.16x | 0.87x | **2.16x** | 1.16x |
| Touched volumes' write p99 | | 0.22 s | 0.13 s | 0.89 s | 0.43 s |
| Resume: p99, longest | 3, 5 s | 1.5, 2.0 s | 1.5, 1.8 s | | |
| All servers registered; last chain changed | 5 s | | | 1.2 s; **35 s** | |
| New copies | 0 | 0 | 0 | 0 | |
| Copied against missed | 1.2x | 0.96x | 0.66x | 0.93x | |
| Missed share of the cut-off data | | 18% | 17% | 8% | |
| Three copies after; published deadline | met | 44 s; 75 s | 133 s; 413 s | 40 s; 86 s | 48 s; 83 s |
| Highest use of any budget in 1 s | 100% | 18% | 92% | 50% | 88% |
| Use of the zone's budget while work remains | 90% | | | | **77%** |
| Lowest free space | 5% | 8.6% | 7.7% | 10.8% | 11.2% |
| Config latency: p99, longest | 200 ms, 2 s | 11, 137 ms | 7, 63 ms | 29, 81 ms | 13, 111 ms |

- The last chain after the power loss waits for the [pacing of rejoins](../../docs/recovery.md#what-happens-after-a-failure).
  The untouched p99 was over 300 ms in 13 seconds of that run.
- The loss had `recovery.replace_delay = 5s`, and its heal counts from `catena server remove`. A heal this short
  requires two thirds of the budget, and sources yield the rest whenever their replies queue.

The first cut:

![Timelines of a 90 s cut of 108 servers](../../docs/images/360-partition.svg)

[The power loss](../../docs/images/360-restart.svg) and [the permanent loss](../../docs/images/360-loss.svg) have the same timelines.

## The full zone

The runs verified 374 million requests. **One storage machine could not carry its share.** Its servers were
evicted and readmitted 30 times during the steady state. They were drained by hand after the first cut, so the
later runs have data on 894 servers.

### Steady state

| Milliseconds | p50 | p99 | p99.9 |
|---|---|---|---|
| Writes at 400,000/s for 5 minutes, with that machine | 33 | 638 | 49,000 |
| The same without it, for 14 s before the second cut | 38 | 237 | 1,440 |
| The same for 13 s before the power loss | 38 | 133 | 281 |
| Bare 4 KiB round trip under that load, four pairs of hosts | 4.1 to 17 | 13 to 64 | 20 to 74 |
| The same without load | 2.5 to 5.0 | 5.7 to 18 | 12 to 28 |
| Bare durable 4 KiB write under that load, four hosts | 0.9 to 1.2 | 3.6 to 7.9 | 7.5 to 16 |
| The same without load | 0.6 to 1.0 | 1.3 to 4.7 | 3.3 to 8.3 |

The unloaded zone had a write p99 of 16 ms at commit `fc9ff31`. The loaded p99 is **8 to 40 times that; the
target is 3**. A write takes two round trips and three syncs. A client's busiest volume gets 430 requests/s at
a depth of 64, so it falls behind whenever its chain takes over 150 ms. The longest write took 213 s.

| Per process | CPU, cores | Memory | Connections |
|---|---|---|---|
| Storage server | 0.14 | 33 MiB | 500 |
| Gateway | 0.58 | 74 MiB | 2,900 |
| Config leader, and its etcd member | 0.62, 0.14 | 328, 100 MiB | 3,300 |
| Config follower, and its etcd member | Under 0.03, 0.08 | 99, 99 MiB | 2,400 |

Connections are the host's TCP connections per process, and include a few hundred of the tunnel's own.

### Faults

| | Target | 90 s cut of 270 servers, with the overloaded machine | The same of other servers, without it | Power loss of 402 servers for 20 s |
|---|---|---|---|---|
| Zone budget | | 20 GiB/s | 263 MiB/s | 1.7 GiB/s |
| Wrong reads, lost writes, errors | 0 | 0 | 0 | 0 |
| Untouched p99 against the baseline | 1.2x | 0.95x | 0.91x | **2.98x** |
| Touched volumes' write p99 | | 2.5 s | 0.67 s | 1.8 s |
| Resume: p99, longest | 3, 5 s | **15, 219 s** | **3.5, 26 s** | |
| New copies | 0 | 0 | 0 | 0 |
| Copied against missed | 1.2x | 0.94x | 0.64x | 0.86x |
| Missed share of the cut-off data | | 17% | 17% | 7% |
| Three copies after; published deadline | met | **134 s; 47 s** | 127 s; 410 s | 36 s; 59 s |
| Highest use of any budget in 1 s | 100% | 18% | 93% | 51% |
| Lowest free space | 5% | 8.7% | 8.5% | 11.2% |
| Config latency: p99, longest | 200 ms, 2 s | 112, 827 ms | 77, 219 ms | 104, 247 ms |
| Evictions of running servers | | About 150 | 0 | 0 |

- **In the first cut, the default budget was far above what this network carries.** Over 99% of the volumes
  had three copies after 40 s. The rest waited for evicted servers, and healed only after the load had ended.
- The cuts' untouched ratios have the slow baselines above.
- The restarted servers had registered 4.7 s after the first of them returned. The last of their chains changed after
  **24 s** (target: 5 s).
- After the power loss, `catena fsck` found no leaked, damaged or diverged data in any store.
- A third cut, and the permanent loss, ran at this size only at `fc9ff31` ([journal](separate-machines.md)).

The second cut:

![Timelines of a 90 s cut of 270 servers](../../docs/images/zone-partition.svg)

[The power loss](../../docs/images/zone-restart.svg) has the same timelines.

### Growth

Each step has the same load per server and the same settings. The smaller ones ran commits `88ad743` and
`cc4b63f`.

| Servers (machines) | 30 (12) | 360 (87) | 900 (215) |
|---|---|---|---|
| Write p50, p99 at 444 writes/s per server | 16, 49 ms | 29, 85 ms | 38, 133 ms at best |
| Writes/s per server, with one in flight on every volume | 1,530 | | 620 |
| Config leader: cores, memory, traffic | | 0.35, 134 MiB, 3.5 MB/s | 0.62, 328 MiB, 10 MB/s |

The second row is `catena bench --depth 1` on every client for 6 to 8 s. At 900 servers it is **40% of that
at 30; the target is 80%**. With few peers, messages share packets, and the tunnel batches them. From 360 to 900
servers, the leader's CPU and memory grow less than the zone, and its traffic **2.9 times for 2.5 times the
servers**. That traffic includes the tunnel's own, and the stall reports that the overloaded machine caused.

## Other faults, with 30 servers

One run each of commit `d712349` on 12 machines, at 13,300 writes/s on 2,001 volumes. No read was wrong, and
no request failed. The tables give the worst of three clients, each of which ran:

```sh
catena bench v --count 667 --uri "$uri" --working-set 2M --rate 4930 --read-fraction 0.1 \
    --volume-skew 0.8 --depth 64 --threads 1 --max-poll 0s --skip-read-back
```

| Condition | Write p99 | Longest write |
|---|---|---|
| None | 33 ms | 0.05 s |
| 2% packet loss from two of the six storage hosts | 46 ms | 0.35 s |
| 25 ms of delay and 10 ms of jitter from those hosts | 98 ms | 0.19 s |
| Wall clocks of storage and config hosts moved by +5 or -1 hours, and back | 28 ms | 0.05 s |
| One host's disk limited to 20 operations/s for 25 s | 1.6 s | 2.6 s |
| Rolling restart of every storage and config host (target: 1 s) | 26 ms | 0.43 s |
| The drill's 20 s cut and its recovery, with every link capped at 400 Mbit/s (all clients) | 0.65 s | 1.6 s |

With capped links the untouched p99 rose **4.0 times**, mostly in the first 10 s after the heal. The load alone
takes half of each link.

A 30 s cut of two storage hosts in a run of 80 s, with default budgets:

| | The `baseline` tag | Default | `recovery.reflex` |
|---|---|---|---|
| Write p99 | 0.52 s | 0.25 s | 9.4 s |
| Longest write | 2.1 s | 1.3 s | 14.6 s |
| New copies; bytes copied | 0; 0.98 GB | 0; 1.04 GB | 3,166; 4.1 GB |
| Three copies after | 4 s | 19 s | At once |

The heal is slower than in `baseline`, because rejoins and copies yield to guest I/O. These servers were 40% full,
so the reflex policy had space to replace both hosts during the cut.

## Where the design stops scaling

- **One thread decides every chain change,** about 20,000 a second. The stall after a fault is the failure
  timeout plus that work, so the target of 3 s holds for 15,000 busy volumes and not for 38,000.
- **Packets per host.** A lone write costs the servers about five packets. A storage host sent 14,000 a
  second here, and above about 25,000 this tunnel queues.
- **A slow machine slows every volume that it holds.** The leader [drains it](../../docs/failure-detection.md#slow-servers)
  after 45 s or more, and until then writes to its volumes can wait for tens of seconds.
- **Overload with packet loss.** With a closed loop of 256 KiB writes on every volume, data connections time out
  after 3 s and are opened again, and single writes wait for a minute.
- **Heartbeats and reports** take a third of the leader's socket thread at 900 servers, so that thread would do
  nothing else at about 2,700.

[journal/reports/separate-machines.md](separate-machines.md) has the steps that led here.
