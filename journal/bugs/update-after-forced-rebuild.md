# A returning server undid an update that followed a forced rebuild

**Found by** an independent tester (a model), on real processes. Code review found the other cases.

**How it showed.** A volume was set `--read-only` after `config rebuild --force`. A missed server returned that also had the flag, and then one with
a later, lost `--read-write`. The flag was cleared, and a VM wrote.

| Cause | Fix |
|---|---|
| An update was inferred from a value that differed from the adopted one. That missed an update to the adopted value, and a server with the operator's value erased the difference | The record notes each setting that an update names, and no missed server replaces it. The comparison stays for a leader of 0.2.0 |
| A second rebuild kept the updates only if the store was current. After another rollback, a missed epoch brought its old spec | It keeps them whenever the record's revision is at least the activation's |
| `--reconnect` could repeat a lost sequence, which connected clients ignore | It takes its sequence from the revision, as an attachment does |
| A merged attachment kept the time of the other one | The time is merged with the sequence |

**Cost.** Up to 8 bytes in the record of a volume that is updated after a forced rebuild.

**Tests.** In `MissedSpecTest`: `UpdateToTheValuesOfTheRestoredStoreIsKept`, `UpdateIsKeptAfterAServerWithEqualValuesHasReturned`,
`RebuildAfterASecondRollbackKeepsTheChangesThatTheStoreHas`, `ReconnectionAfterTheRebuildSupersedesALostOne` and `RestoredAttachmentKeepsItsTime`.
