# Detection on hosts that lack processor time

## Problem

In one run of the full zone a fifth of the hosts lost over a core to other tenants. About 100 live servers were declared unreachable, the leader
yielded twice, and slow servers were dropped again and again, so the heal never ended ([where-the-time-goes.md](../reports/where-the-time-goes.md)). No test showed any of it.

## The model

Pauses alone cannot cause the yields: a server that wakes is heard by the leader and its followers at once. The real network delays each *pair* of hosts
separately. So `--starved-share` gives every path Pareto delays (exponent 1.5, from 1 ms to 0.3 s), and a starved host ten times those, and pauses for half of the time.
With 90 servers the write p99 is then 1.3 to 1.5 s, against 1.2 s in the full zone. Three runs of 90 s had 21 to 33 timeouts, 1 to 4 yields and 0 to 7 slow verdicts.

## Changes

All figures are simulated: `catena_capacity_sim no-fault --servers 36 --servers-per-gateway 18 --volumes-per-server 10 --rate 20 --starved-share 0.2`, for 91 s.
In the first two rows each host starved independently; from the third on, exactly two do at any time.

| State | Runs | Servers that timed out | Slow verdicts |
|---|---|---|---|
| Before | 4 | 33 | 27 |
| A local fault's timeout grows by the part of the measured tolerance that exceeds its maximum | 4 | 0 | 16 |
| A host with late heartbeats must lag for 48 s | 8 | 3 | 2, after the load had stopped |
| Four times that allowance, which fades in 28 s; the tolerance decays when requests stop | 8 | 0 | 1 |

No run at this size had a yield, before or after. The yield uses the longer timeout, but **its gain was measured only with 360 servers for 15 s**, and there only as
healthy servers that left a chain: 12 before, none after. The 90 servers were not run again.

A bad server is still found. With the third row's code and two seeds each, a hang took 2.4 and 3.3 s, and a hung or throttled disk 4.0 to 4.1 s. A mass cut is found after 1.0 s. The last row lengthens the
timeout of a hang to at most 5 s.

## Options that lost

| Option | Why |
|---|---|
| A timeout from each server's own heartbeat delays | Four samples a second have a peak of about 150 ms where the tail reaches 3 s, and none at the onset. By estimate; not built |
| A timeout from the zone's lag, for every fault | A mass cut would wait 3 to 4 s in just the zone that needs it most. Hence the exception for over an eighth of the servers in three racks |
| No yield for a server that its observers have lost too | One late probe makes an unreachable server failed until its next heartbeat, so a leader with a bad link would then never yield. Not built |
| A higher threshold of lag for every server | Observers cap a lag at four tolerances, and a throttled disk showed 1.1 to 1.3 s. It would be hidden. Late heartbeats tell the host from the disk |

## Mistakes

- The first allowance followed a median that moves fivefold. It passed its test by the luck of the seed, and failed after an unrelated merge.
- "Mass" first meant an eighth of the servers in two racks. Two starved hosts sufficed for that. With three racks, a hung server that awaited its longer timeout was the third.
  Only servers that time out within one timeout of each other now count.
- The common verdict on a cut named every server that had been silent for two thirds of its timeout, and so a starved host that paused just then. Requiring that observers had lost it
  too changed nothing: they had. The verdict now waits up to a third of the timeout for such a host. With eight further seeds it names exactly the cut servers, after 1.0 to 1.3 s.
- A server that returned from a cut was slow 70 ms later. The start of its lag had survived the outage, so the lag had "lasted".
- The test of the heal first counted temporary members as dropped healthy servers. It now counts verdicts, which revealed the previous mistake.
- An assertion that no server is evicted was removed before the test's first run, because other runs showed that it would fail once the load stops. A review by another model
  called that looser. It is back, and the tolerance now decays.

## Open

- `StarvationTest` still fails with a few other seeds; [starved-host-verdicts.md](../bugs/starved-host-verdicts.md) has the causes that were fixed, and those that remain.
- A zone with too few requests to measure a tolerance has no protection (`StarvedHostLeavesItsChainsInALightlyLoadedZone`).
- **One pause that just exceeded the tolerance dropped a host, probably more often than in 0.2.1,** until the [zone's pauses were remembered](brief-pauses.md). With 60 servers on 27 machines, single runs had 14 and 27 verdicts with 0.2.1, 39 before these changes,
  and 63 and 73 after them. The median tolerance at those verdicts was 418 and 217 ms, 118 ms, and 144 and 124 ms. So a lower latency lowers the threshold, while the hosts' pauses stay, and these rules, which start
  at 250 ms, never applied. The machines differed between runs, and the rise from 39 is not explained. Starting the rules lower would keep a lossy link for 48 s in any noisy zone. One such verdict just before a power loss made 63 more volumes wait for the whole outage. A rule that adds one tolerance for each rack with a recent brief
  verdict was written and not kept: the simulator's random pauses gave no verdict to compare, in five runs. They are too frequent, and so raise the tolerance itself.
- None of this has run on the full zone.

## Probes

Gateways sent 410 to 870 probes a second in the full zone. The rounds were not the source. Each stall of 150 ms made a gateway *watch* all members for a second, and only the tail ever answers it,
so the other two were probed 667 ms later, long after the stall. A watch now starts when the stall is that old, and counts the wait as silence, so a lost member is known no later.

| 360 simulated servers, a fifth starved, 1,800 requests/s for each gateway; one run | Probes a second for each gateway |
|---|---|
| Before | 188 |
| Watching only old stalls | 108 |

With 36 servers that gains nothing, because the rounds reach every server anyway. Probing a watched peer that answers once a second, instead of every 667 ms, took them from 44 to 41, together with other changes.
The sync stays: a busy store commits it with its next group. A lower rate limit was not built, because it would starve the servers with high ids first.

A probe on a closed connection is now discarded after 1 s, so its lag no longer grows while the peer sends nothing. A monitor with nothing to probe ticks once a second; that gain was not measured.
