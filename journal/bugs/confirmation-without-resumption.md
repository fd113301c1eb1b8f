# `volume confirm` said that a volume resumes while it still waited

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Exit status 0, and reads kept waiting | The confirmation of a replica of 0.1.0 was answered at once, and that of a partial member with its next epoch | Both succeed only once a new epoch has a full member. Otherwise the error says that the server is confirmed and the volume has not resumed |
| No `Data loss` line | It was set only if the witnesses did not suffice | It is also set for a replica of 0.1.0, and for a volume that may have moved to servers that a rebuild has missed |
| A timeout on an idle volume | The request asked for a change once, and that lapses after 1.5 s | It keeps asking until the epoch changes |

A running merge counted as success in the first attempt. But partial members also merge when the only full replica is down, and the volume still waits afterwards.

We took the third row for the cause of a timeout in the simulator (seed 10088019 at `39707b4`), but that seed still failed. It has a limit of one gap, paused recovery
and one spare server, which an abandoned change had left at that limit: [the known cost](gap-limit.md). It passes with a limit of two.

**Cost.** If a merge takes over 8 s, the command fails although the volume resumes later.

**Tests.** `test_confirmation_of_a_replica_succeeds_only_if_the_volume_resumes`, `RebuildTest.ConfirmationOfAVolumeThatMayHaveMovedIsReportedAsDataLoss` and
`RollbackTest.ConfirmationResumesAnIdleVolumeAfterAFailedChange`. `OnlyFullReplicaStaysValidThroughAnyNumberOfRollbacks` had expected success for a partial member, and now expects the error.

The first test also passed if every confirmation failed. It now follows the advice until one succeeds, and reads the data. In 7 of 15 runs the placement left a restarted
partial member, so that the first confirmation had to fail and a second one to succeed.
