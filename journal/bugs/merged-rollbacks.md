# A ninth rollback that made a valid replica divergent

**Found by** code review, and shown on real processes by an independent tester of the core (a model).

**How it showed.** The only full member was down while the others lost power eight times. When it returned intact, it
counted as divergent. The volume stayed unavailable, and `volume salvage` offered to give up its writes.

**Cause.** The record holds eight rollbacks, and merged the two oldest beyond that. The result has the epoch of the second
and the last index of the first, so every replica that left between them matches it.

**Fix.** A merge is exact for a replica that left before the first or after the second. The leader now merges the pair with
the fewest retained replicas between them, full ones counted first. An inexact merge needs eight retained replicas, each
behind another rollback. A power loss with a late member is also [no rollback any more](old-disks.md).

Dropping old entries was rejected: a server can return on a disk of any age.

**Test.** `RollbackTest.OnlyFullReplicaStaysValidThroughAnyNumberOfRollbacks`. The tester's script no longer reaches the bug,
because its outages now wait for the late member; the test confirms ten times instead.
