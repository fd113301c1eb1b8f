# Single writes starve on a saturated link (open)

**Found by** the fair-sharing benchmark and a load test on separate machines.

**How it shows.** 24 volumes each keep four writes of 256 KiB in flight over one link of 100 Mbit/s, for 40 s. In order,
a write would take 2 s per hop. Each figure is the longest write of one run, on a busy machine.

| | The gateway's link is limited | The links between servers are limited |
|---|---|---|
| Unchanged | 12, 15, 16 s | 35, 36, 40, 40 s |
| Large writes wait for the gateway's transport in one FIFO per server | 18, 27 s | |
| The head keeps its credit until the chain has answered in this round | | 40, 40 s |
| The same until it has answered the latest demand | | 32, 32, 40 s |

None of the three changes was kept.

**Causes, as far as known.** The queue is in the kernel: send buffers held 1 to 3.5 MB each, so the gateway's own order
hardly matters, and the connections get unequal shares. The gateway's timeout ends at 3 s, so it resent 500 to 1,200
messages into that queue. Between servers, requests for credit and the steps of a chain change wait behind the data.
Most starved volumes went through several epochs of the same chain, probably because the leader takes 10 s without
progress for an unexplained stall.

**Not tried.** Bounding the bytes in flight per link, and a separate lane for credit and chain changes.

**Test.** `test_saturated_link.py`, expected to fail.
