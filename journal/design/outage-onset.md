# The first second of a mass outage

## Problem

Two thirds of the volumes stall from a cut of 30% until their chains have changed. That stall set the p99 of all writes through the fault
(298 to 629 ms with 900 servers), and the volumes resumed with a p99 of 0.73 to 0.84 s against a limit of 0.35 s.

## Method

A temporary patch recorded every message that a transport sends or receives, every dial and every request of the load generator, with one clock
for all processes. The zone had 450 servers on 16 cores, tmpfs and no TLS (`bench/mass_fault.py --servers 450`). Compilers took up to three of those cores, so
the counts are firm and the times vary by about 50 ms. About 1,300 volumes wait when the notice arrives, and 2,200 more stall in each later second.

| Milliseconds from the cut: p50, p99 of those volumes | Before, one run | Without repeated probes; after a semicolon, a run with all four changes |
|---|---|---|
| First poll | 29 | 27 |
| The notice reaches the gateways | 326 | 261; 276 |
| Sealed | 384, 475 | 294, 351 |
| Prepared | 401, 526 | 307, 382 |
| Decision stored, and the gateway told | 414, 546 | 319, 396 |
| Activated | 428, 572 | 331, 407; 328, 436 |
| First write sent again | 605, 916 | 363, 488; 384, 499 |
| First write answered | 626, 920 | 385, 490; 393, 502 |
| The untouched volumes' p99 is below 50 ms again | After 1,400 | 500; 500 |

The notice precedes the change, so its difference is noise.

| Messages in 100 ms | No fault | 0.6 s after the cut, before | After |
|---|---|---|---|
| Probes, their answers and the requests for them | 240 | 7,100 | 80 |
| Polls, heartbeats and health reports | 360 | 2,100 | 810 |
| Steps of changes, their requests, records and reports | 45 | 4,200 | 3,100 |
| All | 7,700 | 21,000 | 11,400 |

A change takes 8 messages between its two members, 2 with the gateway, 2 for the first credit, 0.7 for missing records, 2 statuses that share a message with others,
and 3 syncs on each member. It logs nothing, and one in seven dials. The profile of that second was as flat as without a fault: servers used 9.1 cores, a quarter of
them in `sendmsg`, gateways 2.1, the config service 0.7, etcd 0.4 and the load generator 0.4.

The expected cause was the changes. It was the probes: the changes saturate the processors for about 0.1 s, so every probe is late; a late probe is repeated every quarter of the
tolerance, with 4 KiB each way and a sync; and that kept the processors saturated. The backlog's credit follows the latency, so it stayed at its minimum.

## Changes

| Change | Its own gain |
|---|---|
| For one second after a notice, no answered probe is repeated, and a late request starts none | The tables above. A slow server is found up to a second later. A second outage in that second is still found in 0.28 s (simulated), because servers probe the members of stalled chains |
| A stall report names the members that a confirmed exclusion omits | Before, a lone survivor's first request after the closure waited 0.6 s for its third report: 240 to 490 volumes took over 60 ms. The gateway had not probed those members, so it named none |
| The request for the successor replaces the first report, and a survivor that gives up says so | Not measured alone. Each request had been followed by a report in the next tick |
| An old member gets its missing records with its Prepare, like a joining one | One round trip less for a fifth to a third of the changes; no time was measured. **Removed again:** an independent tester (a model) showed that 7 of 15 drains beside large writes then stalled for 420 to 510 ms, against at most 230 ms. By the code, the unrequested reply ends after 1 MiB, which the member may already have, and its retry takes 400 ms. The tester's script judges times, so it is no test of the project |

`bench/mass_fault.py --servers 900 --warm-up 5s --baseline 8s --fault 10s`, on an idle machine with 32 cores, alternately, with all four:

| | Before | After |
|---|---|---|
| p99 of the writes from the cut on, ms | 629, 298, 323 | 216, 199, 256 |
| Resume p99, s | 0.84, 0.73, 0.73 | 0.42, 0.45, 0.45 |
| Longest, s | 1.45, 1.05, 0.99 | 0.62, 0.66, 0.68 |
| Untouched p99 at the onset | 38x, 8.8x, 11.6x | 6.8x, 7.8x, 6.1x |
| The fault's CPU time, s | 122, 114, 113 | 111, 122, 116 |

## Tried and not kept

The busiest volumes are answered 60 to 100 ms after their chains work, because they wait for the [backlog's credit](backlog-drain.md).

| Option | Outcome |
|---|---|
| No pacing after such a short stall | With 450 servers the last first answer came 20 to 60 ms earlier in one run and later in another, and the untouched p99 stayed high for 100 ms longer |
| A floor of one or three times the usual rate, and turns of 16 blocks | No difference beyond the noise. The credit starts at four blocks, and the stall is over before it has grown |
| Each volume may have four blocks in flight without a turn | `catena_storm_sim --servers 39 --fault 3`: the resume p99 falls by 5 to 18 ms, but the untouched p99 rises from 7.2x to 12.6x with `--slowdown 3`, and from 2.0x to 6.6x with `--link-bandwidth 70e6` |
| The last member to prepare stores the decision with its Prepare | Not built. It saves 2 of about 16 packets and 1 of 6 syncs, but puts the runner's own sync in series, and needs a second path for 0.3.0 and for three survivors |
| One message for all volumes of a pair of servers | Not built. The 1,300 changes are spread over 50,000 pairs, so almost none share one |

Two changes to the verdict were built, and left out because their risk was not measured. The figures are simulated, with 24 servers of which 9 are cut off.

| Option | Outcome |
|---|---|
| Check the polls every 4 ms instead of in the leader's tick of 20 ms | The notice came after 242 ms instead of 244, in one run. Three deadlines are rounded up to a tick, so up to 35 ms were expected on real processes; that was not measured |
| A mass outage needs a silence of one measured tolerance instead of two | With heavy-tailed path delays the notice came after 0.67, 0.62, 0.65, 1.12, 1.27 and 0.90 s instead of 0.89, 1.06, 0.99, 1.18, 1.13 and 1.70 s. But the fourth run also named a healthy host. It needs a sweep that counts such verdicts |

## What stands in the way

- Detection takes 0.23 to 0.29 s, of which 0.2 s are the rule that a cut of 200 ms names nobody. In a noisy zone it waits for twice the tolerance, which
  took 0.46 s on 17 separate machines.
- On one machine the changes and the backlog then saturate every core for 0.10 to 0.15 s, which also sets the untouched volumes' p99.
- After the closure the leader changes the remaining chains, in 30 to 90 ms each instead of 3 ms.
