# Blips, a new leader, and what the outage verdict still misses

This continues [outage-verdict.md](outage-verdict.md). All figures are simulated.

## A cut of 150 to 200 ms caused a verdict

The blip test's cut of 180 ms had been dropped when it failed (`7d790272`), instead of being fixed. After such a cut, each connection that lost a poll or a heartbeat stays silent until it
retransmits. Among hundreds of servers some answer early and postpone the verdict. Among six, often none does.

| Option | Outcome |
|---|---|
| Wait for the retransmissions | Up to 300 ms more for every real fault. Not built |
| Let observers retract a silence | They report only their worst eight peers, every 250 ms. Not built |
| Open a new connection to each server | A TLS handshake for each on the leader, at its busiest moment. Not built |
| Ping on the bulk lane, which is open and has rarely lost anything | Chosen. The ping goes out 17 ms before the verdict was due |

With 30 servers and a cut of 200 ms, 2 of 12 seeds had a verdict before, and none has now. The test has its 180 ms again, and 200 ms too. A server of 0.2.1 ignores the ping.

The test of a spreading fault then failed by 0.3 ms: the verdict ignored a loss whose poll was younger than 33 ms. It now ignores one only for as long as an answer may take, which is 2 ms in a quiet zone.

## The leader inside the cut

`config_storm --new-leader` took 2.1 s, of which 0.8 s are the election. A profile of the rest, on a machine so busy that it took 3.2 s:

| Part | ms | Change |
|---|---|---|
| Loading the scheduler, the catalog and the index | 500, 240, 200 | 320 of them searched sorted sets for ids that arrive in order. They are now appended |
| 630 registrations | 1,430 | 360 indexed each volume again for each replica. That is skipped |
| Evaluations, stall reports | 260, 230 | None |

The verdict's allowance for the leader's lateness also included its loading, and no longer does. **The gain was not measured on an idle machine.** One pair of runs on a busy one used 5.6 and 4.7 s of CPU time from the cut to the
last commit. By the profile about 1.8 s remain, so **the target of 1.5 s is probably missed**. With 90 servers in the capacity simulator, which charges nothing for loading, three seeds give 1.33, 1.37 and 1.53 s: an election of 1.04 to 1.24 s, and 0.29 s after it.

| Not built | Would gain | Why not |
|---|---|---|
| Campaign after 400 ms if many servers with stalls ask the followers | 0.4 s | A live leader was 231 ms late in a real mass fault. It would be deposed just then |
| Build the leader's state during the election | 0.5 s | Its constructors start timers and send polls with the new term, and a follower would stop answering meanwhile |
| Open the exclusion before the registrations | 0.5 s | It changes a safety rule |

## Untouched volumes at the onset

With 45 servers, their p99 in windows of 50 ms is 1.4 ms throughout, except for two windows with 9 and 11 ms, in which the survivors change 2,000 chains and take the backlog. So the ratio depends on whether
that burst holds 1% of the period's requests. No change was made; spreading the burst would lengthen the stall.

| 90 servers, three seeds | Resume p99, s | Untouched p99 in 5 s |
|---|---|---|
| 67 volumes and 640 requests/s for each server | 0.26, 0.27, 0.27 | 1.07x, 1.09x, 1.07x |
| 140 volumes and 1,429 requests/s | 0.39, 0.38, 0.31 | 4.0x, 2.7x, 2.6x |

No run with 900 or 1,000 servers finished. On a busy machine one had not reached its fault after 9 minutes of CPU time.

## Metastability

The sweep now measures a capacity of 90 requests/s for each server instead of 60, and at that load four points failed: the three cuts past the hold-down, and flapping at 90% load. With the faster rejoins (`45d60b3a`), one is left:
the cut of 20 s at 90% load. The other two long cuts pass narrowly, after 36 and 39 s.

That one is not merely slow. It is not normal after 100 s. In a logged run every volume has three copies 9 s after the heal, and the p99 is normal after 13 s. But the scheduler keeps moving replicas, 499 in all, two more servers
become slow, and the p99 stays near 1 s. With `recovery.rebalance = false` the zone is normal after 10 s. So the moves need a limit that follows the servers' spare capacity. That is not built, and only the sweep shows it.
