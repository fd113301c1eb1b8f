# Moving busy volumes off slow servers

## The problem

In the [full zone](../reports/where-the-time-goes.md), 18 of 150 storage machines were many times slower than the rest. The write p99 was 18 s, and four
fifths of the mean latency was the backlog of a few busy volumes, which waited in their guests.

The question for separate machines: does moving those volumes lower the p99, when the copies and chain changes must pass through the slow machines too?

## Options

| Option | Verdict |
|---|---|
| Drop the slow servers from their chains, as for one slow server | A third of the volumes would have two copies. The detector's limits exist to prevent that. Not built |
| Drop them only from their busiest chains | Needs no copy, so it suits large volumes and would work during an outage. It gives up a copy of exactly the data that changes most. Built, [compared](#leaving-the-busiest-chains-instead) and removed |
| Acknowledge a write after two of three copies | Another protocol. Not built |
| Drain the slow servers | Copies all of their data, and most were slow for only 20 to 40 s |
| **Move their busiest volumes** | Built. It uses the existing moves and budgets, and a volume never has fewer than three copies |

## The rule

- **Evidence.** Every heartbeat already carries one write's round trip to the successor plus a sync. A server's latency is the lower quartile of 16 of
  those, so a slow successor in some chains does not raise it. It is slow at four times the median of the servers. The gateways' reports per volume were too late: every 15 s in the full zone.
- **Which volumes.** Those with, on average, one request waiting for that server: rate times latency. The set shrinks as the server recovers, so the moves end by themselves.
- **When.** Once the server has been slow for as long as the copy would take at its budget, and at least 3 s. At most as much time is then wasted on a copy
  as was lost by waiting.
- **Not** a volume with over half of its server's load, which may be the cause; not during a correlated fault, in which recovery starts no new copy; and within the rebalancer's limit of moves per volume.

## Measured

360 servers on 60 separate machines, 24,000 volumes of 1.1 MiB, 160,000 writes/s, TLS, otherwise as the full zone. In each of three rounds of 80 s, a real-time
process took 44% of every core of another 6 or 7 machines. `recovery.rebalance` was off for the first 30 s of a round, and then on. No read was wrong.

| Rounds 1, 2 and 3 | Off: seconds 20 to 30 | On: 40 to 50 | On: 50 to 60 | On: 60 to 70 |
|---|---|---|---|---|
| Write p99, ms | 12,300; 5,300; 2,850 | 1,460; 3,990; 373 | 688; 495; 229 | 403; 415; 482 |
| Write p90, ms | 220; 216; 164 | 121; 76; 83 | 107; 72; 68 | 78; 90; 70 |
| Bare relay p99, ms | 177; 134; 377 | 173; 65; 152 | 142; 107; 100 | 143; 102; 181 |
| Records a second on a slowed machine | 7,900; 8,000; 7,500 | 5,100; 5,100; 5,300 | 4,800; 4,800; 4,900 | 4,700; 5,000; 4,800 |
| Its mean sync, ms | 51; 47; 49 | 18; 29; 40 | 18; 18; 18 | 14; 26; 26 |

A round made about 1,000 moves, of 1.4% of the replicas, which took 40% of the load off the slowed machines. The median did not change. The slow-server detector also dropped servers 46 times in
the run; its share of the gain was not separated, and it was on in both halves.

### In the full zone

No machine was slowed on purpose here. Each column is 15 s of one run.

| Seconds | 15, off | 30, off | 45, on | 60, on | 75, on | 105, off | 120, off | 150, on | 165, on |
|---|---|---|---|---|---|---|---|---|---|
| Write p99, ms | 19,300 | 19,600 | 14,100 | 9,000 | 3,100 | 980 | 590 | 810 | 830 |
| Write p90, ms | 407 | 390 | 415 | 285 | 193 | 128 | 100 | 66 | 92 |
| Bare relay p99, ms | 440 | 610 | 589 | 473 | 237 | 309 | 221 | 303 | 151 |
| Storage machines that lost over a core | 21 | 12 | 11 | 19 | 14 | 11 | 11 | 8 | 7 |

The first 3,500 moves took the p99 from 19 s to under 1 s, and their effect lasted. The hosts also became calmer, so this is one observation, not an alternation. A
further 1,900 moves gained nothing. In [another run](../reports/where-the-time-goes.md#a-worse-set-of-machines), with 31 slow machines, the p99 stayed at 25 s in spite of the moves.

## Leaving the busiest chains instead

Commit `f3dafa9d` holds the alternative, with its tests and the simulator options below. The next commit removes it.

A slow server is *suspended* from a busy, healthy chain whose copy would take longer than the slowness has lasted. Its replica is retained, and catches up when the server is within twice the median latency, when another copy
fails, or after `replace_delay`. A slowness that lasts as long as the copy ends in a move. At most 1% of the volumes are suspended, those with the longest queues, also during an outage.

All figures are simulated: 30 servers on 10 hosts, 600 volumes, 12,000 requests/s, 30 s. *Large* means that the busiest fifth of the volumes take 128 s to copy (`--cold-blocks 1008`, `server_bandwidth` 32 KiB/s), so they never move.
The p99 is of all requests, as the geometric mean of the seeds and its range. It includes the first 7 s, in which no rule acts.

| Case | Rule | Seeds | p99, s | Requests to volumes below three copies |
|---|---|---|---|---|
| A fifth of the hosts starved, small volumes | Neither | 3 | 7.2 (3.7 to 21) | 0 |
| | Moves | 3 | 3.4 (1.9 to 8.6) | 0 |
| | Only suspensions of 4%, an earlier version | 1 | 4.0 | 13% |
| The same, large volumes | Moves, of the small ones only | 10 | 3.6 (1.6 to 14) | 0 |
| | And suspensions of 1% | 10 | 3.2 (1.7 to 11) | 6.8% |
| | And of 4% | 4 | 2.6 (1.3 to 4.8); the two rows above have 3.1 and 2.5 with these seeds | 14% |
| The same, with a cut of 30% for 8 s | Moves | 4 | 5.4 (2.5 to 13) | |
| | And suspensions of 1% | 4 | 4.3 (3.0 to 7.7) | |
| | And of 4% | 4 | 5.5 (3.1 to 10) | |
| A fifth of the hosts with processors ten times slower, large volumes | Moves | 3 | 0.14, 2.4, 0.18 | 40%, from slow verdicts |
| | And suspensions of 1% | 3 | 0.14, 1.7, 0.13 | 43% |

The four cuts took every copy of 22 volumes in all, of 23 with suspensions of 1%, and of 27 with 4%. Their heals were limited by the low bandwidth, and say nothing.

**Why it was removed.** With 1% the p99 was a tenth lower on average, and lower in only four of ten seeds. From the 12th second on, the median second's p99 was 2.4 against 3.0 s. That is within the spread of the seeds, while the cost is certain:
7% of the requests have two copies. By arithmetic, a cut of 30% then stalls 3.1% of the requests instead of 2.7%, and with suspensions of 4% it stalls 3.6%. A small gain is not excluded. It was not run on real processes.

**What stands in the way.** With 2 of 10 hosts starved, half of the chains have a starved member, and its paths delay every request, whatever its load. Taking 7 to 14% of the requests away cannot move a p99 far. That would take a write that
does not wait for its slowest copy.

**A mistake.** The first runs of large volumes named the bandwidth setting without its prefix `recovery.`, which the simulator's `--set` ignores silently. The count of moves revealed it.

## Limits

- **These volumes are small, which flatters the result.** A volume of 33 GiB waits 170 s, and takes as long to copy. Of the full zone's slow machines, at most
  six were slow for that long.
- Nothing moves during a mass fault, so a machine that becomes slow then keeps its load.
- A slow client machine slows its own volumes, wherever they are.
- Moves show as recovery in `catena status`, and the drill's `new_copies` check counts them, so a drill that must pass it turns `recovery.rebalance` off.
