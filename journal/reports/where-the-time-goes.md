# Where the time goes in the full zone

## The questions

One machine cannot answer these, because its 900 servers share 32 cores and carry a twentieth of the load.

1. At 400,000 writes/s on 900 servers, how far is a write from a bare relay over the same network, and what does it wait for?
2. In a 90 s cut of 30% and its heal, which machines finish last, and why?
3. At what load does the zone stop keeping up, and what saturates first?

## Method

| Role | Machines | Cores | Processes on each |
|---|---|---|---|
| Storage, in 30 racks | 150 | 4 | 6 servers with a store of 512 MiB, 85% full |
| Config | 5 | 8 | A replica and its etcd member |
| Client | 60 | 4 | A gateway with 1,000 volumes, and its load generator |

The machines are separate virtual ones (AMD EPYC) on shared hosts. Their network is a user-space tunnel that uses their own
cores, and speeds vary by 2x or more between machines and runs. TLS is on. `max_poll_duration = 0`, `gateway.thread_count = 2` and
`recovery.rebalance = false` differ from the defaults. Each client runs the [drill's recorder](../../docs/drills.md#on-separate-machines) with
`--rate 7410 --read-fraction 0.1 --volume-skew 0.8 --depth 64`. Nine racks are cut off for 90 s; the cut took about 1 s to reach all machines.
`bench/host_sampler.py` runs on every machine.

**The limit of a write** is `bench/bare_relay.py`, which runs beside the load: 4 KiB over plain TCP from a client through three storage
machines and back, on 360 routes, with no disk. It is written in Python, and it waits for the same processors and tunnels as the load, so a
lighter load would lower it too. A guest keeps at most 64 requests in flight, which the relay does not. The *replayed* limit therefore feeds
each route's measured latencies to each of a client's 12 busiest volumes at that depth.

**A volume's stall at the cut** is known only if it was that volume's longest request of the run. The rows for the resume omit the other touched volumes, a sixth to a half of
about 39,000, which had a longer request at another time. The drill's own p99 includes those requests: 9.9 s in the first run.

## Commit `ea31581`

One run. No read was wrong and no request failed in 91 million.

| Milliseconds: p50, p90, p99 | Measured | Limit | Ratio of the p99 |
|---|---|---|---|
| Bare round trip under the load | 6.7, 70, 329 | | |
| Write, in the 30 s before the cut | 33, 407, **18,000** | Relay: 23, 186, 913. Replayed: 23, 200, 3,300 | 20x; 5.4x |
| The same, mean | 642, of which 122 from the gateway on | Relay: 80. Replayed: 193 | |
| Write to a volume with a reachable copy, from the cut to the end of the heal (p50, p99) | 23, **13,400** | Relay: 18, 335 | 40x |
| The relay between machines that lost under half a core to other tenants | | 12, 25, 62 | |

| Phase | Half had finished | 90% | The last | Limit, and how it is counted | Why the last were last |
|---|---|---|---|---|---|
| Create and prefill, 60 clients | 49 s | 50 s | 56 s | About 30 s: 2.1 GiB from each client, at the 75 MiB/s that a lone client reached | One of the last two lost the most CPU time to other tenants |
| Resume after the cut: the stalls of 33,120 volumes | 2.1 s | 2.7 s | p99 4.5 s; 91 s | 0.35 s: detection in 250 ms, and four relays of 23 ms | Waiting for the leader, then for slow machines. Three volumes waited for the whole cut |
| Three copies after the heal, 45 returning machines | 47 s | 47 s | 49 s | 14 s: 33 GiB at the 2.4 GiB/s that the copies reached for 5 s | All waited alike: 15 s for three elections, then for the leader's window of rejoins |

| Share of a machine's four cores, before the cut | Storage | Client |
|---|---|---|
| Computing: Catena in user space | 12% | 8%, and 7% for the whole load generator |
| Sending and disk requests: Catena in the kernel | 9% | 7% |
| Sending: the tunnel | 28% | 24% |
| Kernel threads, for the tunnel and the virtual disk | 16% | 7% |
| Withheld by the host, mean and worst | 10%, 59% | 11%, 52% |
| Idle, in which the disk had a request 40% of the time | 26% | 38% |

The outage and the heal differ from these by at most 4 points on the machines outside the cut. A server's thread ran for 14% of the time and
**waited for a core for 30%**; on the slowest machines for 75%. The leader's thread was 42 to 54% busy before the cut, and 88 to 98% for its next 3 s.

| Where a mean write's 642 ms went | ms | Measured as |
|---|---|---|
| Waiting in the guest, behind its 64 requests | 520 | The generator's mean less the gateways' |
| Network and run queues | 80 | The relay |
| Disk | 8 for each copy; 2.3 on the median machine | `catena_storage_sync_seconds` |
| Computing | 0.4 | CPU time of three servers and a gateway |
| The rest: pacing, resends, order within a volume | 18 to 34 | The difference, with syncs in series or in parallel |

### What it shows

- **The tail is a few machines.** The host withheld more than a core from 18 of the 150 storage machines, which need 2.6. The relay
  through the worst ten had a median of 110 to 280 ms. At 150 ms a volume with 430 requests/s falls behind for as long as that lasts, and
  the three busiest volumes of each client send 12% of all requests. Six machines were slow for 100 s or more, and twenty others for 20 to 40 s at a time.
- **Nothing acted on them.** The tolerance for a slow server follows the longest latency that gateways usually see, which these machines
  set. It rose to 2.9 s, and one server was found slow before the heal.
- **Probes add load when there is least room for it.** Gateways sent 873 a second each, near their limit, and storage machines 350. That is
  105,000 exchanges of 4 KiB a second, each with a sync, beside 400,000 writes.
- **A storage machine sends 2.2 packets for each record**, 17,400 a second.
- **The heal caused three elections.** The leader yielded 1 s after the heal, because a follower heard returning servers first. Its two successors
  each yielded after 2 s with "hears only server_count=0". The config service's p99 was 1.4 s.
- **The window of rejoins sets the heal time**: 1,250 changes a second, with at most 14% of the budget in use.
- **Two slow machines ran short of space credit during the cut**, and free space fell to 5.0%. Eight quiet volumes stalled for 40 to 91 s. That they had members there is a guess.

**Beyond the peak the result is incomplete.** Steps of 8 s at up to 2.2 times the load drifted apart between the clients by a mistake in the
script. The zone completed at most 630,000 writes in a second, 1.6 times the peak, and no answer was wrong.

## Commit `fde9a913`: exclusions, the outage verdict, backlog credit and load relief

The questions were the same, for changes that had only run on one machine or in the simulator, and whether [load relief](../design/load-relief.md) helps at this size.
One run, on other machines than the first. Before it, the zone ran for 190 s with load relief alternately off and on, which made 5,300 moves. **The cut therefore
had a relieved placement.** Rebalancing was off during it, as in the first run. No read was wrong and no request failed in 87 million.

| Milliseconds: p50, p90, p99 | Measured | Limit | Ratio of the p99 |
|---|---|---|---|
| Bare round trip under the load | 6.6, 31, 175 | | |
| Write, in the 30 s before the cut | 28, 145, **1,220** | Relay: 19, 74, 395. Replayed: 19, 75, 517 | 3.1x; 2.4x |
| Write to a volume with a reachable copy, from the cut to the end of the heal (p50, p99) | 22, **1,480** | Relay: 17, 299 | 4.9x |
| Untouched volumes' p99 in the onset, the outage and the heal | 0.57x, 0.91x and **7.9x** of the baseline | 1.2x is the target | |

| Phase | Half had finished | 90% | The last | Limit, as above | Why the last were last |
|---|---|---|---|---|---|
| Create and prefill, 60 clients | 55 s | 57 s | 63 s | About 30 s | Not examined |
| Resume after the cut: the stalls of 31,631 volumes | 1.6 s | 2.0 s | p99 3.9 s; 7.2 s | 0.35 s | The cut took 1 s to spread, and the exclusion began 1.5 s after its start. It closed 2.7 s later; the leader's thread was up to 95% busy, on a machine that lost 1.5 cores |
| Three copies after the heal, 45 returning machines | 46 s | 49 s | 50 s | 14 s | All waited alike, for the rate of rejoins. There was no election |

| Share of a machine's four cores, before the cut | Storage | Client |
|---|---|---|
| Computing: Catena in user space | 12% | 8%, and 7% for the whole load generator |
| Sending and disk requests: Catena in the kernel | 9% | 7% |
| Sending: the tunnel | 28% | 24% |
| Kernel threads, for the tunnel and the virtual disk | 16% | 7% |
| Withheld by the host, mean and worst | 10%, 46% | 12%, 56% |
| Idle, in which the disk had a request 41% of the time | 26% | 37% |

The shares have not moved. A write took a mean of 62 ms from the gateway on, against 122 ms, and a sync 5.8 ms. A server's thread waited for a core 29% of the time. The host
withheld more than a core from 15 storage machines. Probes have halved, to 410 a second for each gateway and 184 for each storage machine.

The drill's own verdicts were worse than this table, because it counts the whole run: the touched volumes' longest requests had a p99 of 6.4 s and a maximum of 27 s. Every
volume had three copies at most 58 s after the heal, but slow servers were dropped again afterwards, so the drill found no end of the heal, and failed `completed`, `settled`
and `deadline`. The config service's p99 was 549 ms, and the leader yielded once during the prefill. `fsck` was not run in any of these runs.

### A worse set of machines

An earlier run of nearly the same code, with rebalancing on throughout, **showed no gain**. The host withheld more than a core from 31 storage machines.

| | Measured | Limit |
|---|---|---|
| Write before the cut: p50, p90, p99 | 65, 680, 25,000 ms | Relay: 43, 213, 712. Replayed: 43, 229, 2,600 |
| From the cut to the end of the heal: p50, p99 | 41, 25,000 ms | Relay: 30, 691 |
| Stalls at the cut: half, 90%, p99 | 1.8, 3.2, 6.3 s | |
| Three copies: half, 90%, the last machine | 55, 62, 65 s | |

No read was wrong in 100 million requests. About 100 live servers were declared unreachable, and the leader yielded twice without a fault. About 1,300 volumes
had two copies when the cut came, and 113 more lost all reachable copies than the first placement implied. Load relief made 4,900 moves, and did not keep up.

**Beyond the peak,** that zone did not carry 1.3 times the load: it completed at most 420,000 of 520,000 writes/s, with a p99 of 3 s on the median client that finished.
At 1.6 and 2.2 times it completed up to 580,000 and 715,000 in single seconds, because more requests share a packet, and 54 and 57 of the 60 clients had not drained their
backlog when they were stopped, 24 s after the step began. What saturates is the cores of the slowest machines.

## What stands in the way of twice the limit

| Figure | Now | Obstacle | Measurement |
|---|---|---|---|
| Fault-free p99 | 2.4x the replayed limit at best, and 10x on worse machines | A write needs all three members, and a tenth to a fifth of the machines lack CPU time, different ones each minute. Moves follow too slowly | The relay's p99 is 108 ms between good machines, and 395 ms over all |
| | | A machine needs 2.6 of its 4 cores, two thirds of that in the tunnel and the kernel's threads. Only fewer packets and disk requests lower it | 2.1 packets for each record, against one message; 7,000 disk writes a second |
| p99 through the fault | 4.9x | Nothing moves during an outage, and the heal adds load to machines that are saturated | Untouched p99 of 10 s in the heal |
| Resume | 11x, at the p99 | A verdict must wait out this network's own pauses, and the leader still handles every changed chain | Bare round trip p99 of 175 ms; the leader's thread 76 to 95% busy for 4 s |
| Three copies | 3.6x | The rate of rejoins stays near its floor, because the zone's latency is never within 10% of its baseline for long (a guess from the rule) | About 1,200 rejoins a second, and at most 8% of the budget |

## Commit `f3d7ee41`: 60 servers at the peak rate, and 900 at a lower one

The full zone was not run again; [the reason](promise-3-on-separate-machines.md#does-the-result-hold-with-900-servers) is with the questions. [Another entry](figures-of-earlier-releases.md#a-full-zone) describes the two zones, which ran side by side with
default settings. This is the 90 s cut on the first set of machines, one run. The limit of a write is the bare relay between machines outside the cut; it was not replayed at a guest's depth.

| Milliseconds: p50, p90, p99 | Measured | Relay | Ratio of the p99 |
|---|---|---|---|
| 60 servers: write before the cut | 9.0, 23, 61 | 6.3, 10, 17 | 3.6x |
| From the cut to the end of the heal | 7.5, 19, 78 | 6.1, 10, 20 | 4.0x |
| 900 servers: write before the cut | 13, 40, 357 | 11, 30, 160 | 2.2x |
| From the cut to the end of the heal | 11, 42, 881 | 10, 32, 414 | 2.1x |

| Phase | Half had finished | 90% | The last | Limit, and how it is counted | Why the last were last |
|---|---|---|---|---|---|
| 60 servers: create and prefill, 4 clients | 7.9 s | 8.4 s | 8.6 s | Not measured; 0.2.1 took 4.9 s | All alike |
| Resume: the stalls of 2,004 volumes | 0.51 s | 0.62 s | 0.71 s; 16 volumes 91 s | 0.28 s: detection in 250 ms, and four relays | The 16 had no current copy outside the cut |
| Catch-up of 6 returning machines | 12 s | 36 s | 58 s | 7 s: 1.7 GiB at the zone's best second, 1.6% of 20 GiB/s, after 2 s to reconnect | Their servers were evicted again as slow |
| 900 servers: create and prefill, 8 clients | 42 s | 46 s | 52 s | Not measured; 0.2.1 took 27 s | The last lost the most CPU time to other tenants |
| Resume: the stalls of 24,184 volumes | 0.97 s | 1.6 s | p99 2.6 s; 5.8 s | 0.29 s | The cut took up to 0.8 s to spread, and the exclusion began 1.5 s after its start. The slowest were not examined |
| Catch-up of 18 returning machines | 20 s | 21 s | 21 s | 13 s: 4.7 GiB at the best second, 2.2% of 20 GiB/s, after 2 s | All waited alike: 6 s to reconnect and be readmitted, then for the leader's thread |

| Share of a machine's cores: before the cut; in the heal | Storage, 60 servers | Storage, 900 servers | Client, 900 servers |
|---|---|---|---|
| Computing: Catena in user space | 7%; 8% | 11%; 15% | 7%; 9%, and 4% for the generator |
| Sending, polling and disk requests: Catena in the kernel | 11%; 11% | 8%; 9% | 14%; 14% |
| Sending: the tunnel | 9%; 10% | 11%; 11% | 6%; 6% |
| Kernel threads, and the machine's own services | 23%; 23% | 24%; 24% | 12%; 12% |
| Withheld by the host: mean, and worst before the cut | 9%; 9%, worst 41% | 9%; 8%, worst 52% | 18%; 14%, worst 43% |
| Idle, in which the disk of a storage machine had a request 35 to 41% of the time | 40%; 39% | 39%; 34% | 40%; 39% |

A sync took a mean of 1.4 ms in the small zone and 3.0 ms in the large one. The typical write is within 1.2 to 1.4 times the relay, so it mostly waits for the network.

| What now stands in the way of twice the limit | Obstacle | Measurement |
|---|---|---|
| Fault-free p99, 2.2 to 3.6x | A guest's queue behind a paused machine, and evictions that come after the pause | [61 evictions in seven minutes](promise-3-on-separate-machines.md#evictions-for-single-pauses) |
| Resume, 1.8x and 3.3x at the median | The verdict waits out the network's own pauses, which are longer in a large zone | Round trip p99 of 11 and 60 ms |
| Catch-up, 1.7x and 1.5x at the median | With 900 servers, the leader's thread; in the tail, evictions | 62 to 99% busy for 18 s, at about 3,000 rejoins a second, against 18 to 37% with 60 servers |
