# A migration's target was refused after the crash of an earlier owner's host

**Found by** an independent tester (a model), in 1 of about 3,000 random migrations with partitions, and then by a script.

**How it showed.** Machine A's host died. B booted elsewhere and only read. Much later B was migrated to C, and first wrote during that. C got EPERM.

**Cause.** A stayed the owner until B's write released it. The release marked every client up to then as a possible target of A, so B's write outdated C as a third writer's does.

**Fix.** C can be A's target only if A [flushes](migrated-outdated-machine.md) after C has connected, and such a flush now reaches the chain. The possible
targets of an owner are therefore counted when its writes are voided for its silence, and again at each flush of the last writer, and no longer at the release of a void owner.
The head writes the count into a barrier record, in format 4, so the other members need no new rule but that one.

**Cost.** One more record when an owner is voided, and when it is then released. If B has not read since A became silent, A's writes are voided only by B's first write,
and C is still refused: nothing then shows that A was silent when C connected. The same holds if A is an NVMe export.

**Why that stays.** The head could count A's targets at its last write or flush, whatever ends its ownership. But B and C then send what a third writer and A's real target send
if A's hypervisor does not flush at the switch, and A's gateway dies before it has released A. That target would write from outdated memory. The refusal loses no data, and
needs a machine that is migrated before it has read its disk, which no guest that boots from it is.

**Tests.** `test_migration_after_host_crash.py`, which has an expected failure for that case, and the mistakes `VOID_OWNER_HAS_TARGETS` and `FLUSH_HAS_NO_TARGETS` of `ownership.pml`.
