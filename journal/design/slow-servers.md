# Slow servers, and load that looks like failure

## Problem

In the full zone one machine with six servers could not carry its share, but answered heartbeats. Its servers were
evicted for failed links 30 times in 5 minutes. An eviction removes a server only from the chains whose link has just
failed, and ends after at most 128 s, so the zone's p99 stayed at 638 ms until an operator drained the machine.

The same log showed the opposite fault. Whole hosts were evicted two or three times each during a prefill at full
speed, a neighbor of the slow machine four times, and about 120 evictions followed when recovery saturated the network.
So evictions were both too weak and too frequent. They are poor evidence, because a silent link has two ends.

## Which evidence

| Option | Outcome |
|---|---|
| Drain at the fifth eviction in a row | Kept for slow disks and lasting partial partitions, as 120 s of hold-down. In that log only the slow machine's servers got so far. Not enough: the cure for the second fault removes those evictions |
| Compare stall reports among servers | Rejected: a busy volume stalls on all three members |
| Peers time their pings | Rejected: only silent peers get pings, and more of them would add to an overload |
| The round trip of each heartbeat | Kept. It costs no message, covers the processor and both directions of the network, and accuses no neighbor. The leader's own delay affects all servers alike |

As with every verdict, I/O must also be waiting. A server that is merely far from the leader is not drained.

## What to do with the server

Treating it as unreachable, with the replacement after 10 minutes, was rejected: an idle server always looks healthy,
so the wait would teach nothing. The existing drain mode is committed, survives the leader, obeys the budgets and can
be undone. But at real size it takes hours, so the server also leaves the chains that stall, if two other copies remain.
That stops by itself: in one run only two of a rack's three servers had to go.

A closed-loop load always queues at its slowest host, and then at the next. Nothing is drained while most
writes are slow everywhere, but a milder load of that kind cannot be told from a fault. So the drains are limited to two racks and half of the free space until an operator confirms them. A limit of one
rack was rejected, because the prefill's saturated host would have used it up two minutes before the real one.

The 45 s exceed the 33 s for which that host was evicted. The price is a bad first minute, which can be worse than
before, since no eviction relieves the host meanwhile.

## One slow host

Eight storage machines with six servers each, of which seven had 4 cores and one had 1, and 21,300 writes/s on 3,201
volumes in tmpfs. The machines are virtual, and their network is a tunnel. One run each; the write p99 of 10 s
windows, over three clients:

| Seconds of load | Before | After |
|---|---|---|
| 0 to 50 | 10 to 32 s at the first client | 5 to 43 s. All six servers are drained at 50 s |
| 50 to 70 | 23 to 61 s at 50 s | 25 to 29 ms |
| 70 to 100 | 20 to 31 s at the first client | 2 to 10 s |
| 100 to 110 | 12 s at the first client | 35 ms |

From 70 to 100 s, connections between two other hosts timed out, and one of their servers was evicted twice. That
host had lost 45 s of processor time to other tenants. We did not establish the cause, nor whether the longer verdicts
below prolonged it.

A second run, of commit `589ff6d` on new machines, drained four of the six servers, after 45 to 75 s. The p99 was 11 to 49 s
until 50 s, fell as they left, and was 27 to 42 ms from 90 s on. No server was evicted. The four were then readmitted, and
70 s of closed-loop bulk writes evicted and drained none.

On one machine (`bench/saturated_links.py`, one rack limited for 100 s), the old code made 15 evictions for failed
links, and its p99 was 0.5 to 4.8 s for 80 s. Then the hold-downs had grown long enough to hide the rack, and 100
to 160 of 1,600 volumes lacked their third copy. The new code has all copies back within 85 s.

## Load everywhere

The verdicts now wait in proportion to measured round trips. It took three versions.

| Evictions for failed links | All 16 local racks limited for 60 s | Seven machines, closed-loop writes of 256 KiB for 55 s |
|---|---|---|
| Before | 192 | 20 |
| Up to 20 s more, by the share of late heartbeats | 16, and 13 hold-downs for flapping | |
| Up to 60 s more, by their longest round trip; TCP's timeout is no verdict | 0 | 11 |
| Also by the round trips of guest writes | 0 | 0 |

Each figure is one run, and "before" is commit `811164a`, which also lacks unrelated changes. The runs with 11 and 20 followed another load, and the first of them was stopped 10 s after its
load, with a few writes unanswered.

- **The share of late samples was the wrong scale.** It saturates, and a constant delay of 150 ms without any loss would
  have had the longest timeouts.
- **A wrong guess: a saturated host delays its heartbeats.** That network queues for each pair of hosts, as a switch does
  for each port, so the path to the leader stayed free. The round trips of writes cannot name the culprit, so they
  only delay verdicts, and never cause a drain.
- **One server's samples are noisy.** In the simulator, with a tenth of the messages delayed, one of 40 servers looked
  healthy by chance and was evicted. The zone's median is therefore a floor.
- **A pause is no congestion.** Three pauses in a row were three late samples of seconds each, and the fourth was then
  detected after up to 15 s. A simulator scenario caught that. Now a sample at most doubles the peak, and the first
  after an unreachable verdict is ignored. The table predates this.
- **The heartbeat timeout is fixed at each heartbeat.** Otherwise the stall reports of a cut could slow the leader, make
  every heartbeat late, and delay the verdict on that same cut.

Fewer evictions did not cure the overload. The bulk load had the same throughput, 200 MiB/s for each client, and its
p99.9 fell from 32 to 35 s to 16 to 18 s, but some writes still waited for the whole run. With all local racks limited,
heartbeats fell silent before any had been late, and servers were declared unreachable 29 to 136 times in three runs (75 before). Only a
longer timeout for every fault would prevent that.
