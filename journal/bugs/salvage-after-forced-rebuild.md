# A salvage discarded the copies on servers that a rebuild had missed

**Found by** an independent tester of the rebuild fixes (a model), on real processes.

**How it showed.** A volume had moved since the backup, and its servers were down during a forced rebuild. `volume salvage`
continued it from an outdated retained replica, and the three current ones were discarded when they returned.

**Cause.** The salvage waited only for the servers in the volume's record, and `catena status` did not say that the volume may have moved.

**Fix.** Until a rebuilt volume has changed, every missed server counts as a possible holder, and the status gives the reason.

**Cost.** Such a salvage waits until those servers return or are removed.

**Test.** `RebuildTest.SalvageWaitsForMissedServersThatTheRecordDoesNotName`.
