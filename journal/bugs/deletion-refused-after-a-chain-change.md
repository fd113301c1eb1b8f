# An unforced deletion was refused although the volume had no client

**Found by** two independent testers (models): of the deletion's guard, and of upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| Just after `server drain`, `volume delete --count 300` stopped halfway with "no server of its chain has reported its owner", in about 1 of 60 runs | The leader closed the volume while its members decided a move. The closure's seals kept the new epoch from its activation, and `reopen_volume` ignored a closure of the earlier epoch, so the chain stayed sealed for the closure's 3 s. The guard did not wait at all | `reopen_volume` ends every closure whose seals are the latest, and the guard waits 2 s for the reports of the next epoch |
| In a chain of 0.3.0 and newer servers, a volume whose last client had only read it was always refused | 0.3.0 reports no `newest_reader_number`, so each pair of statuses looked like a new reader | 0 leaves the number unchanged |

**Wrong guess.** That the missing wait was the whole cause. With only that, the real loop failed as often as before, and so did the simulated case, whose trace showed the sealed epoch.
With both changes 517 runs of the loop passed. The simulator showed the fault only with slow commits and slow links together, in 1 of 200 delays.

**Cost.** If a client attaches in the middle of a deletion, the refusal comes 2 s later.

**Tests.** `DeletionDuringDrainTest` and `test_deletion_refused_in_mixed_chain.py`.
