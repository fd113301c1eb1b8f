# What a rejoin costs, and how fast rejoins start

## Problem

After a cut of 30%, three copies took 50 s in the full zone and 46 s with 60 servers on separate machines, where 0.2.1 took 19 s. The target is 15 s. At most
8% of the budget was in use. The rate of rejoins stayed at its floor, because it rose only while the zone's p90 was within 10% of its baseline
([recovery-pacing.md](recovery-pacing.md)), and a noisy zone never is for long.

## The limit

The leader hears the returning servers after up to 1 s, and holds them down for 3 s. That leaves about 10 s for 43 rejoins for each server and their
copies. At 33 packets each and 7 a second, the rejoins add 230 packets a second to a server's 2,800 at the peak load, which is 8% (an estimate). On one machine with
900 servers the load is a twentieth of that, and the same rejoins more than double the packets. So the latency controller protected against a cost that
only the small load shows, and there the only remedy is a cheaper rejoin.

The leader's profile is flat, with about equal parts for evaluating volumes, applying reports and scheduling. Nothing was changed there.

## Packets

`catena_rejoin_cost --servers 30`, simulated. A packet is what one loop iteration sends on one connection. Each row has its own message types, so it is
that change's own gain. An earlier count of 24 had missed the first row.

| Packets for each rejoin | Before | After | Change |
|---|---|---|---|
| Progress and Commit | 6.3 | 1.9 | Each new member probed its successor and also answered unasked. Now it only answers, and a member that is not active yet holds that Commit |
| Statuses to the leader | 4.8 | 1.6 | Those of a change that the members run wait up to 100 ms for each other, and a later one replaces that of the same volume |
| Steps of the change | 13.1 | About 11 | The probe seals a joining server. The Spin model already allowed the seals in any order |
| Fetching the log | 2.0 | 0 | The head sends it with the Prepare. That also takes a round trip out of the time for which the chain is sealed, in an exclusion too |
| Commands, copies, gateways | 6.5 | About 7 | None |
| All | 32.7 | 21.6 | |

| Option that lost | Why |
|---|---|
| No probe of the head's successor, since its silence stalls the chain anyway | 20.1 packets. But if a joining server cannot reach that successor either, the head blamed the joining server, and `test_partial_partition.py` failed |
| Seal and Prepare in one request | 2 packets, for a new safety rule: the base index would precede the other members' reports |
| No first Commit until the first write | It moves the packets and a round trip into that write |
| A log without a request from a standby runner too | A LogReply does not name its base index, which may differ from the leader's |

The delayed statuses widened the time in which the leader does not know of an exclusion's successor. Seed 435 then found an older bug: `volume salvage` said
that the replicas hold every write, although both members of that successor were lost. It now counts an open successor as missing writes.

## The rate

| Option | Verdict |
|---|---|
| The latency controller with a wider band | Any band is too narrow for some zone, and the heal time then depends on noise |
| A higher floor | One returning server would get all its 200 changes within 40 ms |
| The floor, raised in proportion to a large backlog | Chosen. It is the lowest constant rate that meets the target, and the controller is deleted |

`recovery.chain_changes_per_minute` scales both rates, so a lower value still trades the heal time for latency. **Rejoins no longer slow down when latency rises**;
only the limit on running changes does that.

| Three copies after, one run each | Before | After |
|---|---|---|
| 90 real servers on a shared machine, cut of 10 s | 16.4 s | 11.7 s |
| The same, 40 restarts | 15.3 s | 7.0 s |
| 60 servers on 27 machines at the peak load, cut of 90 s; other machines for each column | 46 s | 15.4 s, untouched p99 1.16x |
| The same, power loss of 45% | 29 s | 11.7 s, 1.22x |
| 1,000 servers and 140,000 volumes on one saturated machine, cut and restart | Over 80 s | 32 s, 5.7x in the cut |

Those runs started a backlog within 7.2 s. In the third, the last copies ended 4 s after the last rejoin, so it is now 6 s. With that value, on separate machines, 900 servers with 60,000 volumes
had three copies after 31 s, against 97 s with 0.2.1. With 60 servers the returning ones caught up in about 15 s, but evictions of paused servers delayed the first moment with three
copies everywhere to 18 to 78 s.

## Copies on a noisy network

The [backfill window](backfill-congestion.md) took a probe for late at 0.4 ms over the minimum. Where the median is 5 ms over it, the window stays closed, and the
required share finishes after 20 s whatever the budget.

The test was `catena_storm_sim --servers 12 --share 0.25 --volumes-per-server 30 --volume-blocks 512 --zipf 0.3 --fault 30`, with a patch that paused each server
about every 4 ms for 1.5 to 30 ms. One seed.

| Variant | Three copies after | Untouched p99 |
|---|---|---|
| Before | 20.0 s | 1.06x |
| Tolerate the median less the minimum of guests' latency, from before the copies | 10.3 s | 1.07x |
| Shrink only if every probe in flight is late | 19.3 s | 1.02x |
| Both, kept | 11.0 s | 1.08x |

The second rule gains nothing under pauses, which delay probes together. With independent jitter of 10 ms in a unit test, it raised the use of the link from 3% to over 20%.
A required share that finishes in 7 s instead of 20 was rejected: 15 s had already filled capped links.

## Stalls in the heal

Simulated with `catena_storm_sim --servers 30 --rate 28`, one seed each.

| Stall | Cause | Change | Longest request |
|---|---|---|---|
| At the end of a short cut (`--fault 4` and `4.5`) | An idle chain has kept a cut-off member. The leader hears it again, so it keeps the chain, while the members' connection is in TCP's backoff | For 3 s such a member leaves a stalled chain like an unreachable one | 1.53 to 0.63 s, and 2.22 to 0.50 s |
| After restarts (`--restart --share 0.44 --fault 2`) | An idle chain has a restarted member, which is reachable and drops the record. The gateway reported the stall after 150 ms | It reports at once if a member's connection has closed since the chain's last answer | 284 to 77 ms |

The first was the unexplained longest stall of [exclusions.md](exclusions.md#measurements). The second set the touched volumes' p99 to 150 ms throughout the heal of the real drill `restart`.

A gateway also dialed every dead server of its idle chains in one burst each second. It now dials four every 5 ms. That follows from
[idle-connection-probes.md](../bugs/idle-connection-probes.md), and its gain was not measured: it needs hundreds of real servers on an idle machine.

## A mass crash

Closed connections give one verdict each, so 400 kills opened no exclusion. One now opens after 50 ms without a further crash; the changes that the leader has begun by then stay with it.
It is unconfirmed, so a gateway asks only for a member that it has lost itself.

With `catena_storm_sim --servers 45 --restart --share 0.44 --rate 200 --fault 3`, and the leader's costs multiplied by 20 as for 900 servers, the resume p99 fell from 2.57 to 0.54 s.

## A mistake on the way

The changes shifted the simulator's random numbers, and `HeadWhoseReadsHangLeavesTheChain` failed. The members probe a head only when the stall begins, and a read counts as hung 2 s
later, so the second observer had come by chance. Repeating the probes of every stalled volume then broke the bound on a gateway's pings. It repeats one chain's each second.

## What stands in the way

| Figure | Obstacle | Measurement |
|---|---|---|
| Three copies | The hold-down after a cut, in which nothing rejoins | 3.5 of 15.4 s on separate machines |
| | The volumes that missed most may rejoin last. The leader does not know that amount when it queues them | The last 4 s of that run |
| Untouched p99 on one machine | Every returning server opens its connections again within a second, and the rejoins need the same processors as the guests | With 1,000 servers, 25 of 32 cores were busy before the fault. The p99 was 26 ms then, up to 415 ms in the heal's first 2 s, and 40 to 60 ms during the rejoins |
| Three copies with 900 servers | The leader's one thread, which adopts, grants and commits each rejoin | 85 to 99% busy throughout the heal of 31 s on separate machines |
| Config answers at 140,000 volumes | The same thread | A p99 of 637 ms with 1,000 servers on one machine |
