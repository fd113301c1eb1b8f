# The full zone with tenants, snapshots and three faults

## The questions

These were written before the runs. One machine cannot answer them: its 900 servers share 32 cores and use neither disks nor TLS, and killing a process keeps the page cache.
No earlier run of the full zone had tenants, snapshots, clones or an `fsck`, and none has used this code.

1. Do the five promises hold with 900 servers, 60,000 volumes and 8,000 tenants, through a 90 s cut of 30%, a power loss of 400 servers and the loss of a rack, one after another?
2. Do snapshots and clones that are created and deleted during those faults keep their content, and leave no space behind?
3. What is the write p99 through the cut and its heal, beside a bare relay, at a rate at which the machines keep up? What does the heal wait for?

A zone of 17 machines first checks the scripts, because the full one has 884 cores.

## Method

Commit `f81a96cb`, one run, for 275 core-hours with the check of the scripts. [performance.md](../../docs/performance.md#a-full-zone) has the machines, the load and the figures of each fault.

| Differs from the brief or the defaults | Why |
|---|---|
| `max_poll_duration = 0`, `gateway.thread_count = 2` | Six servers, or a gateway and its generator, share four cores with the tunnel |
| 150,000 writes/s in the faults | The zone fell behind at 400,000. No rate between the two was tried |
| 126 GiB of data, in stores of 512 MiB | Filling and reading back more costs machine time. So the heal times say nothing about 2 PB |
| `catena server remove` for the lost rack | Its hold-down is an hour |
| After the three faults, `recovery.zone_bandwidth = 100M` while six running servers were removed, without guest load | The default budgets never bind on this network |
| `recovery.rebalance = false` for the final listing | Chains must not move before `fsck` |

6,000 tenants own ten of the drill's volumes each, and 2,000 one small extra volume. All clients use their gateway's Unix socket, so no tenant credential was tested.

A separate script, which is not in the repository, made the snapshots and clones through the HTTP API. It keeps the expected bytes of each small volume, its snapshot and its clone, overwrites the volume and the clone, also with single sectors,
and deletes each snapshot before its clone. For 2,000 of the drill's volumes it checks only that the first 256 KiB of a snapshot do not change.

The cut began in the same second of every machine's clock. The power loss discarded unsynced writes, and took 1.2 s to reach all machines. The recorders read every block back after each of the three faults.
Recovery traffic was counted by its DSCP mark in each machine's packet filter. The relay's routes through a failed machine are left out.

## The promises

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Acknowledged writes survive | Held | 83 million writes and three complete read-backs. 4,718 volumes lost power on every server with a copy. Every volume's three replicas have one digest |
| 2. Reads are current | Held | No wrong sector in 9 million reads under load, or in 228,000 reads of snapshots, clones and their sources |
| 3. I/O is never wrong | Held | No error. The 351 refused opens of a snapshot, clone or source named a chain that did not answer, and succeeded later |
| 3. Untouched volumes keep their latency | **Missed** | In the cut 0.85x at the onset, 1.7x in the outage and 3.2x in the heal, with requests of up to 25 s. The other two baselines were too unsteady for a verdict |
| 4. Budget and reserve | Held | At most 2.1 of 20 GiB/s on the wire, and 85 of 100 MiB/s for 33 s with the lowered budget. No server had under 9.5% free |
| 4. Answers within 2 s | Held for reads | 10,609 probes took at most 0.94 s, and there was no election. **1,812 of 169,000 snapshot and clone commands took 2 to 10 s** |
| 5. Three copies within a stated time | **Missed** | The earliest deadlines after the cut, the power loss and the removal were 52, 55 and 36 s. All volumes first had three copies after 124, 47 and 124 s |
| 5. No leak | Held | The 864 stores hold 99,312,000 blocks, which is exactly three times what the clients wrote and kept. They have no replica or snapshot that the listing lacks |

The drill's judge failed `completed`, `settled` and `deadline` in all three runs, because it waits for a last status in which every volume is healthy, and slow servers kept leaving their chains. `fsck` followed only the last fault.

## Where the time goes

| The cut; milliseconds: p50, p90, p99 | Writes to volumes with a reachable copy | Limit: the bare relay | Ratio of the p99 |
|---|---|---|---|
| The 41 s before it | 11, 29, 189 | 8.6, 30, 174 | 1.1x |
| Its first 5 s | 15, 1,170, 1,830 | 9.4, 36, 114 | 16x |
| Its other 85 s | 8.7, 25, 252 | 8.3, 26, 154 | 1.6x |
| The 70 s after it | 9.8, 27, 516 | 7.8, 26, 249 | 2.1x |
| **All 160 s** | 9.3, 28, **889** | 8.1, 26, 190 | **4.7x** |
| Without a fault, at 400,000 writes/s | 25, 122, 16,600 | 18, 89, 5,500 | 3.0x |

With the 2.2% of the volumes that had no reachable copy, the p99 of the 160 s is 23 s.

| Phase | Half | 90% | The last | Limit, and how it is counted | Why the last were last |
|---|---|---|---|---|---|
| Create the tenants and volumes, 60 clients | 26 s | 26 s | 26 s | Not measured | All alike |
| Prefill, 60 clients | 51 s | 52 s | 52 s | About 30 s, as [before](where-the-time-goes.md) | All alike |
| The cut: stalls of 32,153 volumes | 1.5 s | 1.8 s | p99 2.2 s | 0.28 s: detection and four relays | The verdict took 1.3 s. The tolerance was at its maximum, at which the leader polls nobody |
| Its heal: 41,600 volumes have three copies | 12 s | 16 s | 124 s | 12 s: 18 GiB at the best second's 1.8 GiB/s, after 2 s to reconnect | Two starved machines outside the cut left their chains again and again |
| 45 returning machines have 98% of their bytes | 16 s | 44 s | 52 s | The same | Probably the moves off those machines, which continued |
| The power loss: stalls of 42,988 volumes | 4.4 s | 6.1 s | p99 6.5 s | 1.2 s, in which it spread | [The leader changed every chain](../bugs/late-crash-ends-an-exclusion.md) |
| Its heal: 52,900 volumes | 15 s | 21 s | 47 s | 8 s: 11 GiB at the same rate | The starved machines, and one that was [overloaded for 27 s](../bugs/probes-overload-a-slow-host.md) |
| The rack: stalls of 5,830 volumes | 4.4 s | 4.9 s | p99 5.3 s | 0.28 s | The verdict took 4.4 s, because one silent rack [may be a starved one](../../docs/failure-detection.md#hosts-that-lack-processor-time) |
| Its heal: 6,100 volumes | 5 s | 8 s | 124 s | 6 s: 13 GiB at 2.1 GiB/s | The most starved machine received 569 MiB against a mean of 92, until 34 s. Then it left its chains again |

A stall is known only if it was its volume's longest request. Three volumes in the cut and 11 in the power loss waited throughout, although they had a copy outside the fault when the recorders labelled them.
All but one ended with that copy replaced by one inside, so they had probably been moved in between.

| Share of a machine's four cores: before the cut; in its heal | Storage | Client | Storage at 400,000 writes/s |
|---|---|---|---|
| Computing: Catena in user space | 9%; 10% | 5%; 6%, and 4% for the generator | 13% |
| Sending and disk requests: Catena in the kernel | 7%; 7% | 5%; 5% | 9% |
| Sending: the tunnel | 12%; 12% | 9%; 9% | 16% |
| Kernel threads, and the machine's own services | 26%; 26% | 16%; 16% | 31% |
| Withheld by the host: mean (worst) | 9% (55%); 7% (57%) | 10% (45%); 7% (43%) | 7% (54%) |
| Idle | 42%; 41% | 55%; 56% | 26% |
| Time in which the disk had a request | 38%; 37% | | 42% |

A sync took a mean of 1.9 ms before the cut. The leader's thread was 57% busy then, with about 350 snapshot and clone commands a second. It was 87 to 99% busy for 6 s after the cut began, and above 93% for 11 s of the heal.

## What stands in the way

- **The typical write waits for the network:** its median is 1.1 to 1.3 times the relay's.
- **The slowest wait for a few machines.** Of the 733 reachable volumes with a request over 8 s in the cut's run, 643 had a member on one machine, whose host began to withhold 60% of its time during the cut.
  Nothing moves during a mass fault, and probes add to such a machine's load.
- **The allowances for starved machines delay the verdicts,** from 0.25 s to 1.3 s for the cut and to 4.4 s for the rack.

## Not measured

- The faults at 400,000 writes/s, a second run, or another version on the same machines.
- Heal times and memory at the real data size, replacement after a hold-down, and a default budget that binds.
- A fault of the config leader or of a gateway, a power loss of the whole zone, and a store under 9% free.
- Real guests, tenant credentials, NBD over TLS, trims, reverts and flattening.
- Leaks after each of the first two faults by itself, and a read-back after the removal of the last six servers, which only `fsck` followed.

## The two fixes on a smaller zone

The questions, written before the run: does a limit on a server's observers lower the traffic of a starved machine, and its guests' latency? Does an exclusion that outlasts two late crashes shorten the stall?
Both need real processors that saturate, about 100 observers for each server, and more chains than the leader changes in a second. 120 servers with 36,000 volumes on 36 machines have that.

The [traffic fell by a quarter, with no gain in latency](../bugs/probes-overload-a-slow-host.md), and the [median stall fell from 1.4 to 0.6 s](../bugs/late-crash-ends-an-exclusion.md). No read was wrong in these 12 runs, which cost 33 core-hours.
Every other figure of this entry is from before both fixes.
