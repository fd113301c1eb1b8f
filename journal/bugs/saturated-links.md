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

## Remaining

TCP shares a link unequally among connections, by 5 to 9 times here, and only a fair queue would change that. The
gateway's case of `test_saturated_link.py` therefore still misses its limit. At 25 Mbit/s, one record can take over a second
on its connection, which counts as silence, so servers can still leave chains.
Four later runs of 40 to 60 s at that rate did not repeat it, and neither did a simulated link on which each
record takes 4 s. At 5 Mbit/s volumes lost their health after 12 s, and at 1 Mbit/s after 4 s, which `test_saturated_link.py` has as an expected
failure. No fix was tried: a longer timeout would delay the detection of every hung server.

The servers' case also exceeds its limit of 12.08 s now and then: 1 of 26 runs on `ea31581`, and 2 of 36 later, with a median of 9.0 s for both. The test is unchanged.
