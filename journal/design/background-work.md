# The work that no request needs

## Problem

The fault-free zone of 900 servers used 19 of 32 cores at 25,000 requests/s, and a mass fault needs the rest. A server with 28 requests a second woke 158 times
a second, of which 73 were for a request's own messages. A wake-up that does nothing costs 30 to 50 µs, so only their number matters.

## Method

A throwaway patch counted each message by type, each packet by its first message, and each iteration of the loop by its first event, with the thread's CPU time.
A timer was named by the caller that had started it. The zone is that of `bench/mass_fault.py --servers 180`, on a machine that other work saturated, so only
the counts are comparable. `bench/request_cost.py` measures the totals from outside.

| A second, 180 servers at 5,000 requests/s; one run each | Fault-free: before | after | First 2 s of the cut: before | after | Outage: before | after |
|---|---|---|---|---|---|---|
| Server wake-ups | 28,400 | 24,300 | 38,600 | 28,800 | 37,000 | 26,100 |
| by the 50 ms tick and members' timers | 3,380 | 260 | 3,000 | 1,170 | 3,030 | 1,230 |
| by `PeerMonitor` | 450 | 80 | 10,600 | 3,050 | 13,500 | 3,860 |
| by the timers of commits, the journal and merges | 2,350 | 2,320 | 1,220 | 1,290 | 1,160 | 1,240 |
| Packets with data from servers | 23,300 | 21,900 | 36,200 | 30,500 | 25,600 | 23,500 |
| Urgent commits | 4,980 | 4,220 | 3,920 | 3,680 | 3,310 | 3,070 |
| Delayed commits | 1,150 | 1,150 | 610 | 590 | 580 | 590 |
| Probes of a chain, and releases of credit | 890 | 310 | 1,060 | 750 | 850 | 550 |
| Pings and pongs | 390 | 200 | 6,650 | 1,690 | 1,960 | 1,080 |
| Heartbeats | 720 | 720 | 1,330 | 1,230 | 1,160 | 1,150 |
| Health reports | | | 1,770 | 1,610 | 2,400 | 1,660 |
| Lease requests and grants | 960 | 950 | 1,150 | 1,290 | 1,030 | 1,220 |
| Reports to the leader | | | 1,180 | 1,370 | 2,470 | 2,420 |

"After" precedes the changes for closed peers and deferrable timers, and omits the members' timers and the merge timer during the fault. Pings also follow the machine's load.

With 900 servers on 32 idle cores, in three alternating runs of `bench/mass_fault.py --servers 900 --warm-up 5s --baseline 8s --fault 10s`. All changes but the last one below
are included, and they were not timed separately:

| | Before | After |
|---|---|---|
| Write p99 from the cut on, ms | 331, 344, 394 | 166, 218, 302 |
| Resume p99, s | 0.72, 0.75, 0.76 | 0.66, 0.66, 0.67 |
| The fault's CPU time, s | 110, 120, 120 | 87, 88, 90 |
| Fault-free cores | 17.8, 17.8, 17.9 | 17.0, 17.0, 17.5 |

`bench/request_cost.py --servers 180 --seconds 6`, one run each on the saturated machine. "After" also has the deferrable timers of the store and a wait in epoll that was later reverted:

| | Before | After | Target |
|---|---|---|---|
| Segments for a request | 10.7 | 10.4 | 6, missed |
| Server wake-ups for a request | 5.6 | 4.5 | 4, missed |
| Segments a second, whatever the load | 9,400 | 7,200 | A third, missed |
| Wake-ups a second, whatever the load | 7,200 | 3,500 | |

## Changes

| Change | Why it is no slower to find a fault |
|---|---|
| A member starts the server's 50 ms tick only when a wait is overdue. Until then it has a timer of its own, which the commit cancels | The first retry comes 50 to 100 ms after the wait began and the first report after 100 to 150 ms, as before |
| `PeerMonitor` computes when its next probe or report is due, instead of ticking every 10 ms while any peer is silent | It wakes when a lag reaches the next value to report. Late ticks measure its own pauses, so their distance stays below a quarter of the youngest wait |
| A closed peer is reported at once only until its lag has reached the tolerance, and then four times a second | Each attempt to connect started the lag from zero, and so repeated a dozen reports that said nothing new |
| The sample of a round trip is answered by the successor alone, and the answer is not passed on | It was a probe of the whole chain, with up to four packets. A member with a waiting record still probes the whole chain |
| A gateway starts at most one round of probes for 50 requests, but at least ten a second, after a burst of 16 | One faulty server makes about one request a second late on each thread. Only an overload reaches the limit. From 2,500 requests/s on a thread it is unchanged |
| A gateway does not check a connection on which messages arrive | The check comes 10 s after the last message, as it came 10 s after the last check |
| Credit of one block is doubled only for two writes within 250 ms, instead of 1 s | Not applicable. A volume with one write a second kept gaining and releasing credit, and each release costs four packets and two timers |
| The timers of delayed commits and of the gateway's progress check run early if the thread is awake anyway | Their deadlines are unchanged |

## Wrong guesses

- Commits looked like the delayed ones that had found no packet to share. Four fifths were urgent. Most are due to the standing credit of a store of 32 MiB,
  which is one block, and about a quarter answered samples.
- After the first change, `PeerMonitor` still woke a server 21 times a second in the outage. Most closed peers seem never to have been probed before: their connections
  time out, and each then gets the ticks and reports of a new suspect.

## What stands in the way

| Cost | Measurement | Why it stays |
|---|---|---|
| Commits | 1.2 packets and wake-ups for each write, a fifth of the servers' total | A directed link carries 0.35 records of quiet volumes a second, so a commit finds a packet to share only after seconds. By estimate, a delay of 1 s for each hop halves them. But it postpones a member's report of a broken link by as much, and with one block of credit the next write would wait for it. In the full zone a link is 40 times busier |
| TCP's acknowledgments | One segment for each packet | The same sparse links. Only datagrams would remove them ([earlier entry](lone-write-cost.md#what-remains)) |
| Heartbeats | 12 segments and 7.5 wake-ups a second for each server | Their interval and the replies set the time in which a server and the leader find each other's failure |
| Leases | A read of a volume that had none for 10 s is direct: a quarter of the reads | The gateway may have no connection to the head, and `Transport` cannot tell without dialing. About 1% of the CPU time |
| The gateway's scans of all volumes for activity and connections | 5.5 µs for each volume and second, 1.5% of the zone's CPU time | Held, throttled and unanswered requests each change a volume's report without an event that the scan could follow |

Carrying the commit and the credit around the ring, in the reply and the volume's next request, was considered and not built. A gateway holds no cluster secret, and
could then make a head exceed another server's space. A quiet volume would still need a last commit.
