# From one machine to the full zone

The figures are in `docs/performance.md`. Each step found something that the previous one could not.

## 10 and 12 machines

- **The network, not the disk, sets the latency.** A write is four hops, so two round trips of 3 ms,
  against 0.4 ms for the flush. The tunnel takes as much CPU as a host's five storage servers.
- **A slow disk was not evicted.** The rule waited for one sync older than 2 s, and a disk at 20
  operations/s takes about 1 s for each (`design/config-failure-detection.md`). With the new rule the same test
  has a longest write of 1.6 s instead of 3.4 s. The rule was not what acted, though: the leader declared
  all five servers of that host unreachable by timeout within 1 s. Something in a server's event loop must
  wait for the disk. It was the timestamp update of ext4 (`design/slow-disk.md`).

## 900 servers on 32 machines

Packing 36 servers on a host was meant as a cheap rehearsal. It was the hardest test, because it has the
full zone's connections and volumes on a seventh of its network. It collapsed twice
(`bugs/overload-collapse.md`), and then showed the leader's limit (`design/config-throughput.md`).

## Packets decide the size of the zone

At the zone's rate a storage host sent 24,000 packets a second, and the tunnel queues from about 25,000.

| Option | Packets/s per host | Outcome |
|---|---|---|
| Default: cut-through | 24,000 | Too close to the limit with 244 peers |
| `storage.forward_after_sync` | 16,000 | Used. The same p50 and p99 here, because a flush is short beside a hop |
| Delay commit messages by up to 35 ms, to share packets | About 13,000, calculated | Not built. A neighbour gets one write per 48 ms, and the delay holds back space credit |
| More storage hosts | 14,000, calculated | The clients would then reach the limit |

A wrong guess: fewer packets would lower the tunnel's CPU time and the latency. With 12 machines both
stayed the same, because the tunnel batches more when it is busier. The saving is only headroom. The full
zone was not tried with cut-through.

## 97 machines

360 servers at 160,000 writes/s passed everything but the untouched p99 (1.37x in the cut, 1.73x in the
power loss). Two mistakes in the procedure cost little here and would have cost much later: the observer
waits forever for deletions on lost servers unless they are removed, and `fsck` then expects their stores.

## 245 machines

- **Creating volumes failed for half of the clients.** Sixty requests for 1,000 volumes each needed 15 s,
  and a request gave up after 8 s. It now waits while other creations progress.
- **The status hid the bottleneck.** It showed no running or queued change 4.5 s after the cut was detected,
  but guests waited another 4 s. The changes were in the queue to etcd, which nothing counted. The status
  now does.
- **Why the stall stays at 9 s.** The leader's thread was 81 to 92% busy for all of it, 30 points of which
  are its base load. Keeping a second transaction in flight could therefore gain about 1 s. Reaching 3 s
  needs a third of the work per change, or volumes divided among several leaders or threads, with records
  packed into fewer etcd keys. Neither was built.
- **A timeout made a busy volume slower.** It moved the volume to a relayed route for 5 s, with three round
  trips instead of two. A late answer now restores the direct route. This came after the runs, so its
  effect on their p99.9 is not measured.
- **The first cut was observed for too short a time.** The script allowed 240 s, and the scaled budget
  needed about 245.

## The second campaign

The conclusion above, that 3 s needs several leaders, was wrong: a second thread for the sockets, prefetching
and packed commits sufficed (`design/config-throughput.md`, `design/etcd-packed-log.md`). Delaying the commit messages, which
the table above rejects, was also built, once the delay no longer held back credit (`design/lone-write-cost.md`).

**Fewer packets did lower the latency**, once the network was near its limit. On 99 machines with 3 cores each,
360 servers and 160,000 writes/s, one run each:

| | Packets/s from a storage host | Bare round trip, p50 of four pairs | Write p50 | Write p99 |
|---|---|---|---|---|
| Before, with `forward_after_sync` | 16,900 | 4.6 to 34 ms | 71 to 83 ms | 1.1 to 1.3 s |
| Delayed commits, one connection per pair | 13,100 | 2.4 to 21 ms | 44 to 52 ms | 178 to 203 ms |

**Smaller machines were a false saving.** With 4 cores and six servers each, the same load had a p50 of 29 ms
and a p99 of 85 ms, although no machine had used more than 2 cores.

**Untouched volumes suffer most when the touched ones resume, not during the copies.** On capped links their
p99 was about 900 ms in the two seconds after the verdict, and at most 130 ms during the catch-up. Every
resumed volume sends its whole backlog at once, and a link that is half busy needs as long to drain a stall
as the stall took. A gateway could release the volumes in turn, with a bounded backlog in flight. That was not
built: it would add an estimated 1 to 2 s to the stalls, which are the larger part of the p99.

**An overloaded host still loses members.** While all clients prefilled at full speed, a few servers were
evicted for failed links, in the full zone and with 360 servers. The servers were alive, so
this falls short of I9. It cost a few thousand chain changes at most, and no error. In one rehearsal with 36
servers on a host, a machine that had lost 99 s of CPU time to other tenants delayed 1% of the untouched writes by over 6 s.

**Two minutes of the full zone were lost** to a script that did not wait for the servers to register.

### The full zone again

- **The leader is no longer the largest part of the stall.** It had decided the 38,000 changes 1.7 s and 0.9 s
  after its first status with the verdict, and committed them after 3.1 and 1.7 s. Under this load a server's
  answer takes hundreds of milliseconds, so up to 35,000 changes ran at once and the order by urgency had
  little effect. A limit on running changes might restore it, and was not tried.
- **One slow machine did more harm than the cut.** Its servers answered heartbeats, were evicted for failed
  links, were readmitted after a hold-down, caught up, and failed again. Volumes with 430 requests/s fell
  behind by minutes. The eviction rules look at one server and one link at a time; nothing concludes that a host
  is too slow for its share and moves its data. This is the first thing to fix.
- **The default budget of 20 GiB/s is no limit on this network.** Copies reached 2 GiB/s although they yield to
  queueing, further hosts saturated, and 120 evictions followed in a minute. With the budget scaled to the
  zone, the second cut had none.
- **The power loss made the untouched p99 worse than before:** 2.98x against 1.25x. Rejoins are faster now, 24 s
  against 40 s, and the baseline is lower. The causes were not separated.

The machine time sufficed for two cuts and the power loss. The first campaign, at `fc9ff31` on 245 machines with
scaled budgets, had also run a third cut and the permanent loss:

| | Target | 90 s cut of 270 servers, worst of three | Power loss of 400 servers for 20 s | 20 servers lost; 20 more return mid-replacement |
|---|---|---|---|---|
| Wrong reads, lost writes, errors | 0 | 0 | 0 | 0 |
| Untouched p99 against the baseline | 1.2x | 1.13x | **1.25x** | **1.78x** |
| Touched volumes' write p99 | | 3.1 s | 4.8 s | 1.5 s |
| Resume: p99, longest | 3, 5 s | **9.0, 19 s** | | |
| New copies | 0 | 0 | 0 | |
| Copied against missed | 1.2x | 0.59x | 0.66x | |
| Missed share of the cut-off data | | 20% | 12% | |
| Three copies after; published deadline | met | 135 s; 405 s | 45 s; 65 s | 12 s; 42 s |
| Highest use of any budget in 1 s | 100% | 93% | 75% | 92% |
| Lowest free space | 5% | 11.7% | 12.3% | 10.3% |
| Config latency: p99, longest | 200 ms, 2 s | 93, 448 ms | 193, 359 ms | 51, 434 ms |
| Servers evicted | | 0 | 0 | |

Its steady state had a write p50, p99 and p99.9 of 36, 187 and 3,960 ms.

## The third campaign

The machine time for the full zone was spent, so the [pacing](../design/recovery-pacing.md) and the
[handling of slow servers](../design/slow-servers.md) ran with 360 servers at most. That size had a permanent loss in the
second campaign, at `328c96a` with the same load, budget and number of servers:

| | `328c96a` | `5c5d6a6` |
|---|---|---|
| Untouched p99 against the baseline | 2.48x | 1.16x |
| Touched volumes' write p99 | 0.63 s | 0.43 s |
| Three copies after | 31 s | 48 s |
| Highest use of the zone's budget in 1 s | 87% | 88% |

The machines differ between the two, and so does the time that the returning servers were away.

- **The default budget no longer floods the network.** In the second campaign it let copies reach 2 GiB/s and
  caused 120 evictions. A catch-up cannot start before its rejoin, so paced rejoins also pace the copies: they
  reached 0.7 GiB/s, and nobody was evicted, in the prefill either.
- **The power loss still doubles the untouched p99.** Most of that is three bursts of 2 to 7 s during the heal,
  with a p99 of 0.4 to 1 s. During the last, the rate of changes rose instead of falling. The monitor takes the
  zone's p90, which one slow host does not move, so one host is the guess. It was not confirmed.
- **Whether 900 servers now meet the 3 s is unknown.** The stall with 15,600 changes was 1.5 s. The full zone
  has 38,000, and took 3.5 s when unpaced backlogs delayed every answer.
