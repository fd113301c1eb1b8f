# What each guard of recovery gains

All runs are `catena drill` on one shared machine with 32 virtual cores, with stores in tmpfs. No run
had a wrong read, a lost write or an error. The runs of the first two tables ran six at a time, so
their guest latencies say nothing and are left out. Each ran once.

## One guard at a time

`partition`: 100 servers of 32 MiB, 6,666 volumes, 2,800 requests/s, a cut of 10 s, 8.2 MiB/s.

| Removed | New copies | Copied | Longest stall | Two copies after | Three copies after | Lowest free |
|---|---|---|---|---|---|---|
| Nothing | 0 | 32 MiB | 1.2 s | 3.7 s | 6.1 s | 13.8% |
| Hold-downs | 811 | 105 MiB | 1.4 s | 3.5 s | 6.6 s | 10.0% |
| Reuse of returning replicas | 3,852 | 503 MiB | 1.6 s | 21.3 s | 66.6 s | 8.1% |
| Temporary members | 0 | 21 MiB | 11.7 s | 1.1 s | 4.7 s | 14.1% |
| Priority | 0 | 33 MiB | 1.2 s | 6.2 s | 6.7 s | 13.8% |
| Budgets | 0 | 37 MiB | 1.4 s | 2.1 s | 3.2 s | 13.6% |

Reuse is the largest gain. Without hold-downs the budget limits the damage to what it can carry
during the fault. Without temporary members a fifth of the volumes stall for the whole fault. Without
budgets this small catch-up is simply faster; they matter once whole volumes are copied, as below.

## Fault length and load

The same cluster with a fixed zone budget of 8 MiB/s. No run started a new copy, and every touched
volume resumed within 1.3 s. The heal time follows the missed bytes, and no run stayed degraded
under the continuing load.

| Cut | Requests/s | Missed share of the cut-off data | Copied | Three copies after | Deadline |
|---|---|---|---|---|---|
| 5 s | 1,400 | 2.1% | 11 MiB | 3.1 s | 33 s |
| 5 s | 5,600 | 6.0% | 31 MiB | 6.2 s | 39 s |
| 20 s | 1,400 | 4.9% | 34 MiB | 6.8 s | 39 s |
| 20 s | 5,600 | 13.4% | 80 MiB | 14.2 s | 53 s |
| 60 s | 1,400 | 10.4% | 72 MiB | 23.2 s | 66 s |
| 60 s | 5,600 | 26.0% | 150 MiB | 42.4 s | 126 s |

In the cuts of 60 s the rack and server budgets, which the drill scales with the fault, were binding.
Fewer bytes are copied than were missed, because the load overwrites missed blocks after the rejoin.

## The reflex policy

900 servers of 32 MiB, 60,000 volumes, 25,000 requests/s. The default runs are `rack-partition` and
`restart`.

| | Cut of 30 s: default | Reflex | Restart: default | Reflex |
|---|---|---|---|---|
| New copies | 0 | 54,014 | 0 | 71,079 |
| Copied | 0.62 GiB | 7.0 GiB | 0.90 GiB | 9.0 GiB |
| Peak against the zone's budget | 0.82 | 48 | 0.77 | 16 |
| Longest stall of a volume with a copy | 3.2 s | 20.7 s | | |
| Lowest free space | 12.4% | 7.3% | 11.6% | 7.1% |
| Two copies after the heal | 11.7 s | 27.2 s | 12.4 s | 42.8 s |

The reflex fills the survivors to the floor, after which temporary members find no space and guests
stall. The expected lasting collapse did not appear with these stores: the zone healed 35 and 44 s
after the fault, because 140 KiB volumes in tmpfs are copied at over 1 GiB/s, and because the switch
leaves the space floors, reclaim, and the backoff and load shedding of the protocols in place. With
stores of 8 and 16 MiB, and before servers that refuse a copy were avoided, it did not heal within
the drill's timeout (recovery-scheduler.md). A reflex with plain retries was not built.

## What the drills found

| Symptom | Cause | Fix |
|---|---|---|
| Touched volumes stalled for 14 s after every healed cut | The leader's bulk connection had timed out, and the idle server kept its half | The transport probes a peer's other connections; a server without that connection is not reachable |
| At 900 servers a cut stalled guests for up to 21 s, and the leader answered in 3.7 s | A gateway left a leader that took 800 ms, subscribed its 7,500 volumes at a follower, and was sent back to subscribe again | A gateway keeps a replica that is alive |
| Guests of rejoining chains waited about 0.7 s | 4,096 changes were in flight, so each took over a second | 1,024: 0.1 s, for a rejoin of 12.7 s instead of 11.9 s. After a restart the rejoin takes 24 s instead of 15 s |
| Volumes had one copy for 71 s of a heal of 133 s | Both returning replicas of such a volume had its urgency | The second waits: 42 s of 136 s |
| The drill measured a config latency of 35 s | Its one probing client queued behind itself | Sixteen clients |

The second was found while other work took half of the machine. Giving the gateways and the config
service a larger CPU share, which the drill now does, kept the leader under 800 ms and hid it.

## Untouched volumes' latency

The target of 1.2 times the fault-free p99 was missed in every run with 900 servers, and met (1.06x) by a cut of 60 s that had 100
servers and no other drill beside it. In the three seconds after
a cut of 270 servers, the machine was 92% busy, and the profile was flat: a fifth of the time in
sending on loopback, and no other function stood out. All 900 servers share these cores
with the 38,000 chain changes, so the drill cannot tell interference inside a server from
interference between servers. That needs separate machines.
