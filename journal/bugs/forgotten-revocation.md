# A rebuild let a revoked credential be resumed

**Found by** code review.

**How it showed.** A credential was revoked, etcd was restored from an earlier backup, and `credential resume --all` after
the rebuild made it valid again.

**Cause.** Only etcd stores revocations.

**Fix.** The servers report to a rebuild the revocations that they relay to gateways, and it revokes them again. The first version had them
only in memory, so a restart of all servers lost them. Each server now also stores the last 2 KiB, and the revision of the last that it has dropped.
If the rebuild finds a gap between those and the restored store, `resume --all` is refused until no credential is suspended. Storing all
of them was rejected, because a server writes its metadata with each chain change.

**Cost.** One small write and sync on each server for a revocation, and up to 2 KiB more metadata.

**Limit.** A revocation that no reporting server has received leaves no trace. They receive it with their next heartbeat, and a test lost etcd
before that. The command therefore waits for three reachable servers, and [fails if none has it](revocation-not-in-force.md).

**Tests.** `test_restored_store_forgets_revocation.py`, `RebuildTest.RevocationOutlastsARestartOfAllServers` and `ManyRevocationsTest`.
