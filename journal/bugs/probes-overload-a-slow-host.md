# Probes triple the traffic of a slow host (open)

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
**That the probes sustained the overload is an inference;** no run without them was made.

**Cause.** A probe carries 4 KiB each way and ends with a sync. `PeerMonitor` limits the probes that one observer sends, but nothing limits those that one server receives. Each observer repeats its probe after a quarter of the tolerance
while requests or answers are late. A server has about 180 observers here, of which a verdict needs two. A small zone has too few observers to show it.

**Not fixed,** and no fix was tried. A lag is the sum of recent probes' delays, so spacing an observer's probes by the round trip would also weaken the evidence against a server with a constant delay. Limiting the
number of observers instead needs the server or the leader to choose them.

**Test.** `KnownIssueLateServerGetsMoreProbesThanRecords` in `src/health/peer_monitor_test.cc` asserts one observer's rate. No test shows the overload.
