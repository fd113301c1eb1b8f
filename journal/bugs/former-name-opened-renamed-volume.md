# A former name opened the renamed volume

**Found by** an independent tester of the gateway (a model), on real processes.

**How it showed.** After `volume rename v old` and a new `v`, a process that had used the first one overwrote `old` through the
name `v`. A machine that started with `v:ID` ran until the next gateway restart, and then hung.

**Cause.** The gateway indexed a cached volume by every name that it had had, and matched a pinned or bound client without
comparing the current name. The record of a client had the volume's name, not the one that the client had used.

**Fix.** A name opens a volume only if that has it now, also after the chain's answer. The exception is a pinned reconnect, and
the record keeps the name that was used. A process that has used the plain name is refused it.

**Options.** Giving that process the new volume looks natural, but it may be a machine that reconnects after a timeout, and would
write its file system into a stranger's disk.

**Cost.** A process that closed a volume without a disconnect needs a pinned name for the next volume of that name.

**Tests.** `test_former_name_opens_renamed_volume.py`, `test_former_name_works_until_gateway_restart.py`,
`ClientTableTest.FormerNameOpensARenamedVolumeOnlyForAPinnedReconnect`.
