# The servers of a volume that a rebuild had missed could be retired as empty

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** A volume's three servers returned after `config rebuild --force` of an empty store. `server drain --wait` said that each holds 0 replicas,
and `server remove` needed no `--force`. The second rebuild skipped them, and the status was OK without the volume.

**Cause.** Both commands looked only at the volumes that have a record. A later epoch of a recorded volume was overlooked in the same way.

**Fix.** The leader notes which server made it ask for a second rebuild. Until then that server cannot be drained, and its removal needs `--force`.

**Limit.** A leader knows this only of servers that have registered with it. One that has stayed down since the rebuild or the last election can be removed without `--force`.

**Tests.** `RebuildTest.ServerOfAMissedVolumeIsRetiredOnlyAfterTheNextRebuild` and `ServerOfAMissedEpochIsRetiredOnlyByForce`.
