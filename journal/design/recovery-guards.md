# What each guard of recovery gains

All runs are `catena drill` on one shared machine with 32 virtual cores, with stores in tmpfs. No run
had a wrong read, a lost write or an error. The runs of the first two tables ran beside other work, so
their guest latencies say nothing and are left out. Each ran once.

## One guard at a time

`partition`: 100 servers of 32 MiB, 6,666 volumes, 2,800 requests/s, a cut of 10 s, 8.2 MiB/s.

| Removed | New copies | Copied | Longest stall | Two copies after | Three copies after | Lowest free |
|---|---|---|---|---|---|---|
| Nothing | 0 | 32 MiB | 1.3 s | 4.0 s | 6.4 s | 13.8% |
| Hold-downs | 772 | 98 MiB | 1.3 s | 2.9 s | 5.8 s | 10.4% |
| Reuse of returning replicas | 3,826 | 502 MiB | 1.2 s | 15.8 s | 70.3 s | 9.0% |
| Temporary members | 0 | 21 MiB | 11.3 s | 0.6 s | 4.8 s | 14.1% |
| Priority | 0 | 32 MiB | 1.3 s | 6.0 s | 6.4 s | 13.7% |
| Budgets | 0 | 35 MiB | 1.2 s | 1.7 s | 2.7 s | 13.5% |
| The limit on chain changes in flight | 0 | 31 MiB | 1.1 s | 2.9 s | 6.1 s | 13.7% |

Reuse is the largest gain. Without hold-downs the budget limits the damage to what it can carry
during the fault. Without temporary members a fifth of the volumes stall for the whole fault. Without
budgets this small catch-up is simply faster; they matter once whole volumes are copied, as below. The
limit on changes gains nothing among 6,666 volumes; for 60,000 see the last section.

## Fault length and load

The same cluster with fixed budgets: 8, 4 and 1 MiB/s for the zone, a rack and a server. No run started a
new copy, and every touched volume resumed within 1.6 s. The heal time follows the missed bytes, and no
run stayed degraded under the continuing load.

| Cut | Requests/s | Copied | Three copies after | Deadline |
|---|---|---|---|---|
| 5 s | 1,400 | 11 MiB | 3.2 s | 33 s |
| 5 s | 5,600 | 30 MiB | 6.3 s | 38 s |
| 20 s | 1,400 | 32 MiB | 6.4 s | 38 s |
| 20 s | 5,600 | 79 MiB | 13.9 s | 53 s |
| 60 s | 1,400 | 73 MiB | 13.0 s | 48 s |
| 60 s | 5,600 | 152 MiB | 24.9 s | 78 s |

Fewer bytes are copied than were missed, because the load overwrites missed blocks after the rejoin.

## The reflex policy

The first reflex policy only copied at once and without a budget. With 900 servers it made 54,014 new
copies after a cut and stalled guests for 21 s, but healed in 35 s: every backoff was still in place. It
now includes plain retries. A gateway resends every request that is 300 ms old, and the leader repeats
commands after 300 ms and starts a chain change again after 1 s.

900 servers of 16 MiB and 60,000 volumes on 12 cores. The drill waits 40 s for the heal.

| Fault | Requests/s | Policy | Write p99: untouched | Touched | Three copies after |
|---|---|---|---|---|---|
| Cut of 4 s | 7,000 | Reflex | 206 ms | 7.9 s | 33 s, past the deadline |
| Cut of 15 s | 2,000 | Reflex | 62 ms | 6.3 s | 22 s |
| Cut of 15 s | 7,000 | Default | 29 ms | 1.1 s | 13 s |
| | | Plain retries alone | 39 ms | 1.1 s | 16 s |
| | | Reflex | 229 ms | 18.8 s | Timeout; 1,555 unhealthy |
| Cut of 15 s | 12,000 | Default | 127 ms | 2.8 s | 27 s |
| | | Reflex | 55 s | 73 s | Timeout; 28,009 unhealthy |
| Restart after 15 s | 7,000 | Default | 87 ms | 2.0 s | 35 s |
| | | Reflex | 6.6 s | 24 s | Timeout; 37,390 unhealthy |

The collapse needs both halves and enough load. Plain retries alone cost little, because few requests
get old enough to be repeated. Unlimited copies and changes make them that old. At 12,000 requests/s the
untouched volumes then waited for 55 s after a fault of 15 s. Whether those zones would have healed after
more than 40 s was not tried. `fsck` found leaked, missing and differing replicas in the last two, which
is expected of zones that are stopped in mid-recovery: it compares partial members too.

The gateways' half of the plain retries was later removed, because a switch that only makes things worse does not belong
in the wire format or on the data path. Commit `f22f599` holds it, and the table above needs that commit. The leader's half, `recovery.plain_retries`,
was removed after 0.2.1 for the same reason. Commit `c874eb1` holds it. `recovery.reflex` still fails the drill's checks of new copies and copied bytes.

It also needs scale. With 150 and 300 servers, at up to 20,000 requests/s, the reflex policy stalled
guests for up to 8 s and healed within 8 s.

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

[storm-latency.md](storm-latency.md) continues with the latency of writes.

## The reflex policy beside the later guards

At `870fbd9` the reflex policy left the untouched volumes' p99 at 47 s after a cut and at 60 s after a restart, and
neither zone healed within 40 s. At `d712349` the same drills gave 8.0 and 1.8 s, and healed. The policy turns off
budgets, hold-downs, reuse, backoff and pacing, but not the longer verdicts under congestion or the cheaper changes.
Those are the likely difference; they were not separated from the host's noise.
