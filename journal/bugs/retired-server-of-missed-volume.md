# The servers of a volume that a rebuild had missed could be retired as empty

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** A volume's three servers returned after `config rebuild --force` of an empty store. `server drain --wait` said that each holds 0 replicas,
and `server remove` needed no `--force`. The second rebuild skipped them, and the status was OK without the volume.

**Cause.** Both commands looked only at the volumes that have a record. A later epoch of a recorded volume was overlooked in the same way.

**Fix.** The leader notes which server made it ask for a second rebuild. Until then that server cannot be drained, and its removal needs `--force`.

**Second fix.** A leader knew this only of servers that had registered with it, so one that had stayed down since the rebuild or the last election
could be removed without `--force`. The note is now part of the server's record, and a server that has not reported since the rebuild is treated alike.

Exempting the only missing server was rejected. A chain has two members, so another should have revealed each of its volumes, but that one may have
lost its disk, and an empty store cannot tell a replaced disk from a new server.

**Tests.** `RebuildTest.ServerOfAMissedVolumeIsRetiredOnlyAfterTheNextRebuild`, `ServerOfAMissedEpochIsRetiredOnlyByForce`,
`ServerThatHasStayedDownSinceTheRebuildIsRetiredOnlyByForce` and `NewLeaderKnowsThatAStoppedServerHoldsAMissedVolume`.
