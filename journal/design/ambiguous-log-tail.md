# Two cases that recovery cannot decide

**Found by** code review. Both remain open. In each, two histories leave the same bytes on the disk and need opposite answers,
so no change to recovery can fix them.

## Damage to the last group

A group that was durable and acknowledged, and then lost a sector, equals one whose write a power loss tore. Refusing both would
fail a store after an ordinary power loss. The replica therefore lacks the records, and the other members must supply them.

Only the write path could remove the ambiguity, by acknowledging after a second durable write that confirms the first. This was
not built. It puts two flushes in sequence into every write, and restores no data: it turns the dropped group into a corrupt
store. That is the better outcome only if no other member has the records either.

## A torn block of format 1

"The guest wrote X" and "the guest wrote Y, which has the same CRC32C, and the location still holds X" leave the same disk.

| Option | Verdict |
|---|---|
| Drop the unconfirmed groups of format 1, or mark their blocks as lost | After a power loss of the whole chain they are unconfirmed on every member, so acknowledged writes would be lost |
| Compare with the other members | The torn record may be the only copy, and if 0.1.0 has restarted since, it has copied the wrong block to them |

A cluster that is stopped cleanly for the upgrade has no torn group.

**Tests.** The two `RecoveryTest.KnownIssue...` tests in `src/store/recovery_test.cc` assert that both still occur.
