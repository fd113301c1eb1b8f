# Promise 3 and a power loss on separate machines

## The questions

These were written before the runs. One machine cannot answer them: its 900 servers share 32 cores and carry a twentieth of the peak load, and killing a process
keeps the page cache.

1. At the peak load of 444 writes/s for each server, does a 90 s cut of 30% keep the untouched volumes' p99 within 1.2x, if no machine is short of processors?
   In [the full zone](where-the-time-goes.md) a machine needed 2.6 of its 4 cores, and the baseline's p99 of over a second hid the answer.
2. Does a real power loss of 44% at that load lose an acknowledged write or leak a block? `fsck` has not followed one since 0.1.0.
3. Is either better than in 0.2.1, on the same machines?

None of them depends on the number of servers, which one machine and the simulator cover. The smallest zone that can lose 30% and 45% of its racks and keep
a sixth of its volumes untouched has 20 racks. With one machine of 4 cores and three servers in each, it has half the full zone's load on a machine. Four clients
carry the same 1,000 volumes and 7,410 requests/s each as those of the full zone. That is 27 machines with the config replicas.

The first run, of `722d3f77`, raised a fourth: its heal took 46 s against 19 s in 0.2.1, and backfill paused 44 times a second on each source machine. With a faster
rate of rejoins, does the pacing of backfill then set the time, where syncs take 1 to 25 ms? On one machine the stores are in tmpfs, so it cannot tell.

### Does the result hold with 900 servers?

The second run resumed in 0.52 s and healed in 15 s with 60 servers. The simulator agrees on the resume at 900 servers, but needs an hour for a few simulated seconds, and
so never reaches the heal. One machine with 1,000 servers disagrees: 2.0 and 32 s, with 25 of its 32 cores busy before the fault. The fifth question is whether that is the shared
processors, or work that grows with the servers and volumes.

That does not need the full zone's 400,000 writes/s. The leader's work does not depend on the rate, and a server of the small zone already has the peak rate and 59 neighbours, against
64 in the full zone. It needs 900 servers and 60,000 volumes on machines that keep idle cores: 60 storage machines with 15 servers each, and 8 clients. That is 328 cores, against 880 for the full zone,
whose last three runs mainly measured its starved machines.

## Results

[Another entry](figures-of-earlier-releases.md#mass-faults-in-a-full-zone) has the runs of the final code, and [where-the-time-goes.md](where-the-time-goes.md#commit-f3d7ee41-60-servers-at-the-peak-rate-and-900-at-a-lower-one) their profile.
These are the earlier ones, with 60 servers and one run each. The first two columns shared their machines; the third had quieter ones.

| 90 s cut | 0.2.1 | `722d3f77` | With the faster rejoins, about `f7b9c564` |
|---|---|---|---|
| Bare round trip, p99 | 57 ms | 111 ms | 16 ms |
| Fault-free write: p50, p99 | 32, 273 ms | 20, 250 ms | 13, 65 ms |
| Stall at the cut: p50, p90 | 1.04, 1.27 s | 0.89, 1.23 s | 0.37, 0.48 s; longest 0.56 s |
| Untouched p99: onset, outage, heal | 0.66x, 0.88x, 0.82x | 1.13x, 0.82x, 0.69x | 0.81x, 0.96x, 1.16x |
| First time with three copies | 19 s | 46 s | 15 s |
| The same after the power loss | Not run | 29 s | 12 s |
| Seconds in which a live server was out of its chains | 24% | 13% | 26% |

1. **Promise 3 held in three of four cuts with 60 servers:** the two above, and one of the final code's two. The other had 1.4x in the outage, and 19x in a heal in which the bare relay slowed as much. It held in two of four power
   losses; the others had 1.6x. The machines were never free of other tenants, so the question is answered only in part: the baseline's p99 is 1.7 to 3.6 times the relay's, and moves by more than 1.2x without a fault.
2. **No power loss lost a write or leaked a block,** in five runs of this release's commits. Two failed `leaks` for replicas, because servers were evicted as the observer ended. In the one with 900 servers, all 1,820 such replicas
   were on 20 servers evicted from 0 to 4 s after its last status, their chains had two members in its list, and every volume had three replicas with one digest. The other, of `722d3f77`, had 385 after two servers' eviction.
3. **Against 0.2.1,** the typical stall is half as long with 60 servers, and 90% of the volumes heal in a third to a half of the time. The worst stall and the last third copy are worse, for the reason below.
4. **Backfill's pacing does not set the time.** Of the 15 s, returning servers waited 3.5 s for their connections' backoff, rejoined for 7 s and copied for 4 s more.
5. **The result does not hold with 900 servers:** a median stall of 0.97 s, and 20 s until 90% have three copies. The leader's thread is saturated in the heal. For the stall the run cannot separate size from noise, because a large zone always
   has some slow machines: the relay's p99 was 160 to 470 ms.

### Evictions for single pauses

In the 60-server zone a machine pauses for 80 to 300 ms about every ten seconds. That crosses a tolerance that follows the usual latency, such as "83 ms later than those of other servers, and 71 ms are tolerated", and its three
servers leave their chains after the pause has ended. Repeats raise the penalty, and two servers were drained automatically.

| | Evictions in a cut and a power loss | Mean tolerance | Mean penalty | Seconds with a live server out |
|---|---|---|---|---|
| 0.2.1, first set of machines | 27 | 221 ms | 7 | 10 to 18% |
| 0.2.1, second set | Not counted | | | 47 to 48% |
| `f3d7ee41`, first set | 61 | 145 ms | 17 | 65 to 75% |
| `f3d7ee41`, second set | 73 | 126 ms | 11 | 50 to 54% |

The shares include the seconds for which returning servers wait. On one set of machines this version is clearly worse, and on the other it is not. It was found after the code was frozen, and is a known issue without a test.
It matters because a volume whose only member outside a cut has just been evicted waits for the whole cut: 51, 63, 46, 16 and 4 volumes in five of this release's eight faults with 60 servers, and none in five of 0.2.1. In the first three the observer shows the eviction
within 2 s of the fault. In the other two a move could have had the same effect.

The prefill of the large zone, in writes of 256 KiB, took 35 to 47 s against 21 to 23 s with 0.2.1. In the small zones it took 7.4 against 4.4 s, and 6.2 against 6.0 s. The cause was not examined.

The machines cost 211 core-hours in all.
