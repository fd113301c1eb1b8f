# What failure detection missed on real hosts

## Problem

After [failure-detection.md](failure-detection.md), a hang on separate hosts once stalled for 1.1 s, one gray fault removed a healthy
server, most returns exceeded 1.5x, and seed 530939 broke I9. The simulator showed none of the first three, so a build of `4713695`
that logs every health report ran eight faults on ten virtual hosts (one run, 1,332 volumes, a fault-free p99 of 15 ms).

| Observation | Cause |
|---|---|
| Seven verdicts on hosts without an injected fault, in 156 s | The one that was traced was a real pause of a whole host, seen by every observer. The lag then decayed for a second, in which the server lost about 140 of its 200 chains |
| Lost large packets evicted a healthy server | The link rule had its own reports, and ignored that the other end was slow. It counted only links that had timed out, found one at each end, and chose the end with the penalty from an earlier fault |
| The same fault stalled for 6.8 s | About 50 changes, probably the rejoins after such a pause, waited for the faulty server until their timeout |
| A return from a cut cost 23x | The server rejoined at its first heartbeat, while other connections still waited for a retransmission |
| Three hangs and a cut took 129 to 263 ms | The verdicts came after 55 to 109 ms. The rest was spent in the changes |

The 1.1 s did not recur. It is the heartbeat timeout, which a chain with only two full members waits for, because a slowness verdict
must not leave one copy. A hang within seconds of a pause elsewhere finds such chains. That fits the rate of pauses, but is an inference.

## Each change's own gain

Simulated, with `catena_capacity_sim --servers 24 --fault-seconds 4 --heal-seconds 6` unless stated. The changes were built together,
and each row is the scenario that exercises one of them.

| Change | Measure | Before | After |
|---|---|---|---|
| The lag decays in real time, not in the observer's running time | Seed 530939 at `c71fb81` | fails | passes |
| One second of probes before a return from an outage | Longest request of `cut` | 1,456 ms | 72 ms |
| | Its price: volume-seconds below three copies in `hang` | 6.5% | 8.2% |
| One probe at most quadruples the lag, so a verdict ends with a single pause | Volume-seconds below three copies in `mass-blip` | 51% | 28% |
| The servers that share a host with a slow one are probed continuously | Worst second of `short-of-cpu --servers 60` | 3.0x, 7.6x | 1.0x, 1.0x, 6.1x in three seeds |
| Links derive from the health reports, and wait longer when many are silent | Of 18 seeds, those that evict a server when all links fail for 4 s among slow disks | 5 | 0 |
| A change is planned again when a member becomes slow | Not measured by itself | | |

## The floor stays

The tolerance is at least `failure_timeout` / 25, or 40 ms. Without that floor it is three times the usual longest latency.

| | With the floor | Without |
|---|---|---|
| Simulated hang | 72 ms | 17 ms |
| Simulated `hot-volume` and `paused-gateway`: volume-seconds below three copies, of which 0.1% are allowed | 0, 0 | 2.4%, 3.4% |
| Local drill, one run each on 8 cores and tmpfs: hang and cut | 77, 71 ms | 29, 24 ms |
| The same: verdicts for ten faults | 10 | 14, and a healthy server left 44 chains |

The usual latency says nothing about the length of a rare pause, or about the queue behind a burst. A threshold that learns from the
pauses of the last minutes could replace the floor. It was not built.

## The heartbeat timeout stays

It still grows with the delay of most heartbeats. The zone's lag cannot replace that delay: in a mass cut the lag, and with it the timeout,
would grow faster than the silence. An idle zone also sends no probes.

## The final runs

`docs/slow-servers.md` has the figures of `4aa4133`.

- The hang took 1.03 s again, 0.8 and 3.6 s after verdicts on two other hosts. That supports the inference above; the stalled volumes were not traced.
  Two other faults overlapped with a second one by a mistake in the schedule, and stalled for 1.4 and 3.5 s.
- So the largest remaining cost is a hang in a chain with two copies. The test before a return and the gradual rejoin both lengthen
  the time for which such chains exist. A temporary member at the verdict would end the stall, but leave one full copy after a mere pause.
- One host lost 38% of its busy time to other tenants. Its penalty reached 38 of the 48 that start a replacement.
- One second of probes did not suffice after a cut of 5 s: both returning hosts were convicted again, but during that second, before any rejoin.
- Spreading a server's rejoins over 5 s changed the local misses from 23 to 20 of 30, which is within the noise. Catching a server up off the
  write path was not built.
- With faults of 5 s the ratio covers only two seconds. The 65x and the 10x each come from one second, after the p99 had fallen. The cause was
  not found. Short pauses and delay missed in all three runs; with faults of 10 s at `673fc6b` they had missed in one run and in none.
  Short pauses also kept the p99 high for a second longer than in the run of `4713695`. The limit on the growth of the lag may be the cause.

## Wrong guesses

- The real-time decay was expected to make verdicts under overload rarer in general. With the 3 s delay of a verdict removed, 24 of 2,000
  overloaded seeds failed before and 22 after. It only keeps an old lag from outlasting that delay.
- The longer link timeout first applied only while many links were silent. They recover one by one, and the last was evicted in 8 of 18 seeds.
