# Probes triple the traffic of a slow host

**Found by** the [full zone](../reports/full-zone-with-snapshots.md), at 150,000 writes/s.

**How it showed.** In the heal after the power loss, one machine received 16 MB of catch-up in a second, and its processors saturated. Its host had withheld 1% of its time until then, and withheld 14% from then on.
The copies soon all but ended, but it stayed saturated for 27 s without a verdict. About 90 volumes had a request of 8 to 20 s. It then recovered under the same guest load.

| One machine with six servers | Records a second | Received, sent: MB/s | Inferred probes a second |
|---|---|---|---|
| A healthy one | 3,100 | 14, 10 | |
| That one, during the 27 s | 1,900 | 34, 27 | 5,700 |
| That one, afterwards | 1,600 | 8, 4 | |
| One whose host withheld 56% throughout | 1,300 to 1,800 | 26 to 30, 22 to 24 | 4,400 to 4,600 |

No counter has the probes that a server receives. They are inferred from the bytes beyond 4.5 KB for each record. The sum over all machines was within 15% of the zone's `health.probe_sent` in each of eight periods.
**That the probes sustained the overload is an inference;** the full zone did not run without them.

**Cause.** A probe carries 4 KiB each way and ends with a sync. `PeerMonitor` limits the probes that one observer sends, but nothing limits those that one server receives. Each observer repeats its probe after a quarter of the tolerance
while requests or answers are late. A server has about 180 observers here, of which a verdict needs two. A small zone has too few observers to show it.

**Fix.** In a starved zone, one whose tolerance exceeds a quarter of the failure timeout, a server selects 16 observers (`ObserverLimit`). Each stays selected while it probes. The others get a second answer of one byte, and then probe at most once a second.
Earlier versions take that answer for an empty one. Testers, and the probes of a silent or closed peer, are not limited.

| Rejected | Why |
|---|---|
| The same limit in every zone | Built first. With 36 simulated servers, `capped-link` met its target in none of five seeds, against three, and the longest request rose from 131 to 584 ms. The guess is that the probes' own load helps to convict a host's last servers |
| Spacing each observer's probes by the round trip | Not built. A lag is the sum of recent probes' delays, so that weakens the evidence of every observer |

**Effect,** on 120 servers on separate machines, with 21,600 writes/s and 100 ms of delay from the clients, which raises the tolerance. A real-time process takes 60% of one machine's cores for 25 s. Two runs each, alternately:

| | Before | After |
|---|---|---|
| That machine receives, MB/s | 25; 29 | 19; 20 |
| Probes a second in the zone | 4,900; 5,900 | 3,500; 4,000 |
| The zone's write p99, ms | 336; 570 | 424; 382 |

**The traffic fell, but the latency shows no gain beyond the noise.** A server has about 110 observers there. The runs with the fix began just after a restart of the zone. The full zone was not run again.

**Cost.** In a starved zone, a failed link between a late server and an observer that it has not selected is noticed up to 1 s later. In four simulated runs with 60 starved servers, a hang or a throttled disk stalled guests no longer than before.

**What remains.** The 16 observers and the others' one probe a second still add about 300 probes a second to a late server. A zone that is not starved has no limit, also for a server whose lag its load explains.

**Tests.** `OnlySomeObserversRepeatTheirProbesOfALateServer` in `sim/capacity/probe_load_test.cc`, in which 39 observers repeated without the fix; `ObserverLimitTest`; and
`ThrottledObserverProbesOnceASecondUnlessItTestsThePeer` in `src/health/peer_monitor_test.cc`.
