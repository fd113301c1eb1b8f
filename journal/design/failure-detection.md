# Finding slow and hung servers by probes

This replaces the rules of `config-failure-detection.md` and `slow-servers.md`, except those for heartbeats, failed links
and unanswered commands.

## Problem

Every verdict rested on heartbeats. A hung server stalled its chains for a second, and one with pauses, delay, loss or a
capped link stayed in them (`capacity-simulator.md` has the figures). Each earlier symptom had its own rule: three timeout
extensions, a slow-disk rule with its own rate limit, two hold-downs, and a drain with its own progress.

## Options

| Question | Options | Choice |
|---|---|---|
| What to measure | Residence times in each record; probes after a late request | Probes. A record that never arrives has no times, and a healthy zone pays nothing: 95 probes in 13 s for 60 servers |
| What a probe is | An empty ping; 4 KiB and a sync on the data connection | The second, with two answers. The first answer shows the link and the process, so slow disks do not look like failed links |
| The statistic | The last round trip; a decaying sum of the excess over the other peers | The sum. Pauses of 20 ms and a disk with 5 ms never reach a threshold in one sample |
| The threshold | A constant; a multiple of the gateways' usual longest latency | The multiple, with a floor of `failure_timeout` / 25. The floor is an absolute latency, which the design wanted to avoid; the sweep shows why it is needed |
| Who leaves when | Every chain at the verdict; each chain at its next request | At its next request. The leader pushes the slow servers to the gateways |
| Two members, or two and a temporary third | | Two members. The second design was not built, so there is no comparison. The price is the `below_three` column: 5 to 29% of the volume-seconds from the onset on, in a zone of ten hosts |

## Each change's gain

The longest request, in `catena_capacity_sim --servers 60 --seed 1` with a least tolerance of 25 ms. All figures are simulated.

| State | Crash | Hang | Host cut off |
|---|---|---|---|
| Before (`capacity-simulator.md`) | 399 ms | 1,130 ms | 1,179 ms |
| Probes and verdicts, with revoked leases (`fb3c068`) | 106 ms | 133 ms | 146 ms |
| With the report of a waiting read and the rest of `short-change.md` (`d5a4286`) | 9 ms | 48 ms | 52 ms |

Probes were not measured without the revocation of leases. The last row's faults lasted 2 s, and its runs ended before
most chains had three members again, so it omits the stall at a host's return that the next table shows.

## Results

Commit `0439e20`, `--servers 30 --fault-seconds 4 --heal-seconds 6`, one run with seed 1. The fault-free p99 is 1.40 ms.
`fault_x` and `heal_x` are the worst second's p99 from 2 s after the onset, and after the end.

| Scenario | Longest, ms | `fault_x` | `heal_x` | Healthy servers dropped | Target |
|---|---|---|---|---|---|
| `crash` | 9 | 0.99 | 1.04 | 0 | met |
| `hang` | 73 | 0.99 | 1.04 | 0 | met |
| `cut` | 71 at the onset, 884 at the return | 0.98 | 1.01 | 0 | missed |
| `short-pauses`, `long-pauses` | 28, 73 | 0.98 | 1.05 | 0 | met |
| `delay`, `loss` | 60, 128 | 0.98 | 1.02 | 0 | met |
| `slow-disk`, `hung-disk` | 13, 73 | 1.00 | 1.04 | 0 | met |
| `capped-link` | 60 | 1.07 | 1.07 | 0 | met |
| `large-packets`, `no-send`, `no-receive`, `partial-cut` | 71 to 77 | 1.00 | 1.03 | 0 | met |
| `short-of-cpu` | 37 | 9.69 | 1.02 | 0 | missed |
| `leader-partial-cut` | 6,430 | 3,519 | 2,388 | 8 | missed |

`no-fault`, `paused-gateway`, `paused-leader`, `mass-blip` and `overload` (12 servers) changed no chain. `hot-volume` had one false
verdict, 6 s after its load had ended: 0.005% of the volume-seconds. With a floor of 25 ms it had one too, which cost 0.985%. Most runs
with a faulty host ended before every chain had three members again.

## Detection time against false verdicts

Commit `d5a4286`, 12 servers at 300 requests/s each, one run per cell. `--failure-timeout-ms` sets the floor. With `--noise-ms N` every
process pauses about ten times a second, and one pause in n lasts n times N, up to n = 100. The counts are verdicts in 25 s without a fault.

| Floor | Longest request of a hang | Pauses up to 20 ms | Up to 50 ms | Up to 100 ms |
|---|---|---|---|---|
| 10 ms | 23 ms | 3 | 4 | 4 |
| 25 ms | 42 ms | 0 | 3 | 5 |
| 50 ms | 88 ms | 0 | 1 | 3 |
| 100 ms | 393 ms, not explained | 0 | 0 | 1 |

A pause that is longer than the tolerance cannot be told from the start of a hang. The measured tolerance rose to between 28 and 80 ms in the noisy
runs with low floors, but it follows the usual longest latency, not the rare one. On a machine with a load of 50 on 32 cores, a floor of 25 ms gave one false
verdict in an 80 s drill. The floor is 40 ms, which leaves a margin to the 100 ms target of a hang.

## Wrong guesses

- Members first probed only their neighbors. A head or a tail then had no second peer to compare with, so under general overload both
  accused the middle: 7 of 2,500 seeds. Members now probe all others, and a lag adds up only against a reference.
- The zone's noise was computed after subtracting each observer's own lag. When every link failed, the lags cancelled, and links were blamed.
- A held-down server was convicted again at half the threshold, to keep a marginal one out. It is probed far more than any other, so a
  flush of 276 ms every few seconds kept it out for good. 13 of 200,000 seeds did not heal or finish, of which one was traced. It now gets the same test as the others, and needs at most 4 s of timely probes.

## Still open

- A host that returns from a cut rejoins while some of its data connections seem to be in TCP's backoff: its peers still report lags of a second.
  The servers are convicted again, and a few chains stall meanwhile. The test before a return uses three other servers, not the chain's own connections.
- A chain with two slow members keeps one until `replace_delay` has passed ([lasting-slow-server.md](../bugs/lasting-slow-server.md)). Of the six servers on two
  slow hosts, the last was convicted only after 3.6 s.
- A leader does not yield when it cannot reach a stalled chain's survivors or move payloads.
- Load excuses a lag only if it has risen within about a second.
