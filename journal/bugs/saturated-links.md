# Single writes starved on a saturated link

**Found by** the fair-sharing benchmark and a load test on separate machines.

**How it showed.** 24 volumes each keep four writes of 256 KiB in flight over one link of 100 Mbit/s, for 40 s. In order,
a write would take 2 s per hop. With the links between servers limited, some volumes completed no write at all.

## Causes and fixes

Four fixed timeouts took a long queue for a loss, and each made the queue longer.

| Timeout | Effect | Now |
|---|---|---|
| The head returned its credit after 1 s without a commit | It ignored the answer to its request, for ever if the round trip stayed above 1 s | The second counts from the answer, unless a member is unreachable |
| The gateway resent after 0.3 to 3 s, through the next member | Relayed copies filled the saturated links; one write was sent 77 times | A large transfer backs off, and waits three times the recent latency of all volumes, up to 20 s. Large writes are relayed only around a silent server or after refusals |
| The leader gave a chain a new epoch after 10 s without progress | The queued records were void and were sent again | It also waits six times the link delay that the members report |
| A new member repeated its request for the log after 400 ms, and gave up after 1.2 s | Each attempt queued 3 MiB, and no change ended | It waits three times the link delay |

The link delay is the round trip of a probe's echo, which now carries its send time. Version 0.2.0 echoes it too.

In 1 of 9 runs, unequal queues then still gave a healthy server a slow verdict. Without a measured tolerance, a lag that
no gateway sees now counts only while the server completes less work than the median, or little.

## Measurements

Each figure is the longest write of one run on a busy machine, with the number of completed writes if it was recorded.

| | The gateway's link is limited | The links between servers are limited |
|---|---|---|
| Unchanged | 12 to 17 s (1,339) | 35 to 40 s (555) |
| Not kept: one FIFO per server in the gateway | 18, 27 s | |
| The credit alone | | 32, 32, 40 s |
| Not kept: a timeout from transfers that were sent once, of which there may be none | 13, 14 s | 36, 40 s (600, 243) |
| The credit and the resends | 17 s (1,697) | 8 s (873) |
| The same at 25 Mbit/s for 100 s | 65 s (857) | 100 s (46) |
| All four, at 25 Mbit/s for 100 s | 63 s (850) | 61 s (489) |

**Cost.** If only the link from a gateway to a head fails silently, a volume with large writes changes its route after
about 1 s instead of 0.3 s. In a zone with few requests, a slow server that is the head or tail of no active chain stays
for as long as it keeps up with the others' work.

**Tests.** `test_saturated_link.py`, `sim/cluster/saturated_link_test.cc`, and the large writes of `RequestWindowTest`.

## The servers' case failed in 5% of the runs

The limit of `test_no_write_starves[storage]` is 12.08 s, and in order a write takes 4 s. Each write's start time, and `ss` every 2 s, showed two causes.

1. **A first write crosses the servers' queue three times:** for the acquisition, for space credit, and for its data. Volumes that started a few milliseconds earlier have filled that queue with
   their whole windows. The longest write began at 0 s in 11 of 21 runs, including the one that failed. With CUBIC, which is Debian's default, every run failed that way.
2. **BBR, this machine's default, starves a connection.** One of three got under 1 MB/s of 12.5 for 8 s, twice with a window of 4 packets, and a write in mid-run took 11.1 s.

| Variant | Runs | Longest write, s |
|---|---|---|
| Unchanged, BBR | 21 | 7.5 to 12.5, median 8.9 |
| Unchanged, CUBIC | 3 | 12.8 to 16.3 |
| A credit that steers the latency to 250 ms, BBR | 3 | 8.7 to 10.0 |
| The same to 200 ms, CUBIC | 3 | 9.5 to 11.3 |
| The same to 100, 250 and 1,000 ms, CUBIC, first 15 s | 3, 3, 6 | 7.4 to 8.4; 8.4 to 8.9; 9.7 to 12.7 |
| A volume pauses while it overtakes an older message of its gateway thread, BBR | 3 | 14.0 to 16.3 |
| One fragment in flight after a latency of 250 ms, CUBIC; 6 runs are of the first 18 s | 9 | 6.9 to 10.6 |
| The same, except for requests that have waited 2 s | 15 | 7.4 to 10.2, median 8.3 |
| The same at 4 s, and a volume starts with one fragment; first 13 s | 9 | 6.2 to 8.3 |
| **The same at 3 s, without that start (kept)** | 21 | **6.3 to 9.1, median 7.3** |

As a multiple of the 4 s in order, that is 1.9 to 3.1 before and 1.6 to 2.3 after, with a limit of 3. The last row is the unchanged test at a load average of 120 to 330, and the others are a copy with tracing at about 100.
Six more runs are left out, three unchanged and three of the third row, because the machine stopped the test's client for seconds. The kept rule was not run with BBR, which a node without root keeps on a host that allows nothing else.

**Wrong guesses.**

- That a credit which follows latency would help. It shrinks the windows of exactly those volumes whose connection TCP already starves: one took 9.7 s beside another at 4.5 s on the same connection. All windows must be equal.
- That the gateway could restore the order of arrival. A thread that holds its volumes gives the link to the other three threads, and a held write then pays for the hold and for a slow round trip.
- That one fragment at a time would be enough. A burst of four then waits for the initial queue and for three more round trips, hence the exemption.

In one short run of the 2 s variant, a server left its chains after 12 s. Its logs were not kept, and the cause is unknown. None of 53 other traced runs with CUBIC and one fragment showed it.

## Remaining

The gateway's case took 4.5 to 11.0 s in six runs, and stays an allowed failure because that is near its limit.

TCP still shares a link unequally among connections, by 2 to 1 with CUBIC, and a first write still crosses the queue three times. A queue for each volume in front of each connection, with `TCP_NOTSENT_LOWAT`, would
let the two small messages pass. A guest with a deep queue has only requests that are older than 3 s, so it fills its window as before unless a light volume turns its credit on.

At 25 Mbit/s, one record can take over a second
on its connection, which counts as silence, so servers can still leave chains.
Four later runs of 40 to 60 s at that rate did not repeat it, and neither did a simulated link on which each
record takes 4 s. At 5 Mbit/s volumes lost their health after 12 s, and at 1 Mbit/s after 4 s, which `test_saturated_link.py` has as an expected
failure. No fix was tried: a longer timeout would delay the detection of every hung server.
