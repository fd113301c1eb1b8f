# A pause during a fast fill caused `ENOSPC` in a zone that was 85% full

**Found by** one failure of `test_zone_that_fills_evenly_has_no_write_error`, in a run whose log shows a stall of about 2 s.

**How it showed.** Two of 400 writes got `ENOSPC`. 48 repetitions under load passed. With 3 to 10 of the 20 servers paused for 2.5 s,
3 of 6 runs failed, and the zone had up to 1,391 replicas instead of 1,200.

**A failed attempt.** With a `failure_timeout` of 10 minutes, 2 of 12 paused runs still failed. Temporary members were therefore only a part of it.

## Diagnosis

We sampled each server's usage and replica count twice a second. Every server starts with 60 replicas, which end at 85%.

| What the samples showed | Cause |
|---|---|
| One server went from 60 to 133 replicas within a second of the pause, and later to 100% | Temporary members are empty when they are placed, and placement preferred the lowest forecast. All of them went to the server that had grown least |
| A server that never paused went from 60 to 118 replicas, and two others from 60 to about 30 | Its own volumes were stalled, so its forecast was low. The replicas that moved there were stalled too, and so added nothing to that forecast |
| Servers that had returned reached 94 replicas | They looked empty, although their retained replicas had yet to catch up |

No byte of recovery was stored inside the reserve in these runs. Recovery took space while there was plenty, and the tenants' own growth
then found it gone. A stricter limit on recovery cannot prevent that, and neither can a better forecast: the leader does not know what
tenants will write.

## Options

| Option | Verdict |
|---|---|
| Keep room for the whole size of thin volumes | The test's volumes are 1 GiB on servers of 16 MiB |
| Better placement alone | Built, below. 6 of 9 simulated fills still got `ENOSPC`, as many as without it |
| Delete temporary members for a tenant's write | They hold the second copy of acknowledged writes |
| The server waits if it holds temporary members | It cannot know of moves, and the second row above consists of full members |
| The server withholds credit | That stalls overwrites and the trims that would free space |
| The leader says whether space is coming, and the head answers `kRetryLater` until it says no | Chosen |

`ENOSPC` pauses a VM until an operator resumes it, whereas a write that waits continues by itself. So the error now needs evidence.
`SpaceOutlook` expects space if the bytes that are leaving a server would take it below its capacity, or for 30 s if one of its replicas
fits elsewhere. The verdict travels in the heartbeat reply, and up the chain in a byte of `Commit` that 0.2.1 reads as part of
`is_urgent`. With a leader, head or middle member of 0.2.1, the write fails as before.

The same rule ends the `ENOSPC` of a volume that grows faster than replicas can move. It is now slowed to the speed of the moves.

**Cost.** A real `ENOSPC` can come one heartbeat later, and up to 30 s later if a move looks possible and never starts. A guest can wait for
a whole move, or for the end of a fault, where it used to be paused. It resends the write about twice a second meanwhile.

**A wait without an end.** At first a planned move counted as leaving. In one simulated seed the leader reported a move for minutes without
starting it, and single writes waited up to 110 s for their `ENOSPC`. A move now counts once its destination has joined the chain. Why
that move never started was not traced. Likewise, a temporary member at first counted unless its volume was marked as blocked. The
absence of a mark is no evidence, although no seed showed an endless wait from it. It now counts only while its volume awaits a server or has a copy that fits.

## Fewer needless moves

Waiting removes the errors, but the moves were still a storm. New copies in the nine simulated fills of `PausedFillTest`, each change by itself:

| Change | Copies |
|---|---|
| None | 409 |
| Temporary members are placed without the forecast | 363 |
| Each move adds its source's mean growth for one replica to the forecast of its destination | 226 |
| A destination's forecast includes what its retained replicas have missed | 201 |
| All three | 108 |

On real processes and a machine with a load of 78, eight fills with 3 to 10 paused servers had errors in 3 runs under 0.2.1, and none in 32
runs of the four builds that wait. With all three changes they started 0 to 259 copies, against 108 to 426 with waiting alone. A fill with
ten paused servers takes 13 to 18 s, where 0.2.1 ended after 4.5 s with 80 failed writes.

**Tests.** `sim/cluster/space_outlook_test.cc`, `test_zone_that_fills_during_a_pause_has_no_write_error`, and
`VolumeThatOutgrowsTheBudgetFailsOnlyOnceItFillsItsServersAlone`.
