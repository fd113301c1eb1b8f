# Migrating an outdated machine let it write again

**Found by** code review.

**How it showed.** A machine had paused at a refused write. Its migration completed, and the target was a new client with the outdated memory.

**Cause.** NBD does not say that a client is a migration's target, or whose.

**Fix, for a machine that has tried to write.** Earlier attempts all looked at the target. But the source flushes its disks before it hands
over, and QEMU fails the migration if that fails. It skips the flush only if the disk has had no write since the last successful one, and a refused write counts.
So a client's flushes now fail from its first refusal until a handover. The mark is in its record and outlasts a restart of the gateway.

**Cost.** None for a client that is not outdated. The refusal does not wait for the record, so after a crash just then the mark returns only with the next write.

**Tests.** `test_outdated_machine_cannot_migrate.py`. Its migration completed before the fix. A first version booted a Linux guest and had the same
results, but that boot timed out on an overloaded machine, so the test's QEMU now has no guest.

## What remains

A machine that has not tried to write since it became outdated. If it has flushed its writes, its gateway receives nothing during the migration.

| Evidence | Why it does not help |
|---|---|
| The target's requests | They can be those of a new start. |
| `-incoming` in the target's command line, which any user may read | A restore of the last owner's saved memory has it too, and so has the migration of a machine that has only read. Refusing it without an owner would stop both. |
| An outdated client that was still connected when the target connected | That is also the state after every takeover from a host that is out of reach, in which the next start must work. |
| Asking the chain at each flush | It would cover only unflushed writes, and add a round trip to every flush of every guest. |

`test_migration_target_of_an_outdated_machine_cannot_write` stays an expected failure.

An independent tester of the fixes (a model) found a second case: a machine that paused when its held write failed after 60 s, and became outdated later.
`handle_held_write` sets no mark. Setting it there would also fail the flushes of a client that is not outdated, so its next acquisition would have to clear it.
That was not built. The expected failure is `test_machine_migrates_after_held_write.py`.
