# Migrating an outdated machine let it write again

**Found by** code review. An independent tester of the fixes (a model) found the case of the held write.

**How it showed.** The migration of an outdated machine completed, and the target was a new client with the outdated memory.

**Cause.** NBD does not say that a client is a migration's target, or whose.

## First fix, for a machine that has tried to write

Earlier attempts all looked at the target. But the source flushes its disks before it hands over, and QEMU fails the migration if that fails.
So a client's flushes fail from its first refusal until a handover. The mark is in its record and outlasts a restart of the gateway.

| Evidence at the target | Why it does not help |
|---|---|
| Its requests | They can be those of a new start. |
| `-incoming` in its command line, which any user may read | A restore of the last owner's saved memory has it too, and so has the migration of a machine that has only read. |
| An outdated client that was still connected when it connected | That is also the state after every takeover from a host that is out of reach, in which the next start must work. |

## Second fix, for every outdated machine

The first fix stopped there because of a wrong guess: that QEMU skips the flush of a disk that has had no write since the last one. That holds for the flush to
a disk, but the NBD driver's flush is the one to the operating system, which QEMU always sends. A trace of `qemu-nbd` showed one at `stop`, one more at the end of
the migration and two at the exit, for a QEMU 7.2 that had never written.

A flush now asks the head whether an acquisition would be refused as outdated. It suffices that the source was current at any time after the target
connected, because a later write outdates the target.

| When to ask | Verdict |
|---|---|
| At every flush | Exact, but adds a commit to each `fsync` of each guest. |
| Unless the client believes that it is the owner | The machine that matters believes just that: it has not heard of the takeover. |
| Unless a write was acknowledged since the last flush | That write may be hours old. |
| Unless a write was acknowledged within 50 ms, and had arrived within 1 s | Chosen. A takeover, the start of a target and its migration would have to fit into that time. The second bound covers a reply that has waited in a paused gateway. |

A machine whose held write has timed out is not outdated while the owner is idle, and its target would pass for the owner's. Its flushes therefore fail while
another client owns the volume.

An independent tester of the fixes (a model) found a hole: a machine that had reconnected to a second gateway of its host was a client without a first access there, and
only that access [takes over its past](one-client-for-each-host.md). The flush of a client that has related ones now states the first access that it would inherit (`test_flush_on_second_gateway.py`).

**Cost.** A flush that does not follow a write takes one commit, at most 20 a second for a client, and waits while the chain is stalled. So do `stop` and `quit` of
an idle QEMU, and a machine cannot migrate away from a gateway that is cut off. A reader that has opened the volume for writing gets EPERM for a flush once it is outdated.
Unidentified connections and NVMe exports do not ask, and a head of 0.3.0 answers that the client is current.

**Tests.** `test_outdated_machine_cannot_migrate.py` and `test_machine_migrates_after_held_write.py`. A first version booted a Linux guest and had the same
results, but that boot timed out on an overloaded machine, so the tests' QEMU has no guest.

## Third fix, for a second start that has only read

Such a machine is current while the owner is idle. If it was migrated then, and the owner wrote and left before the target's first access,
the target wrote from outdated memory. At its flush it has connected and read beside an idle owner, which is also the state of that owner's real target
after the switch, whose flushes must succeed.

| Option | Verdict |
|---|---|
| Hold every such flush like a write | Every QEMU that only reads beside an idle owner would take 60 s to stop or quit. |
| Let the owner's next write outdate the clients that connected before such a flush | A backup that closes the volume during a real migration would stop the target. |
| Hold it if a later client has connected | Two readers would hold each other's flushes. |
| Hold it if a later local client has made no access | Chosen. Only such a client can be an unprotected target, because any write outdates one that has read. The real target's flush ends when its source leaves. |

The head remembers up to 16 such clients, and counts any client of an earlier epoch as one, so no record or format changes.

**Cost.** A reader that has opened the volume for writing waits up to 60 s in its first flush beside an idle owner, and gets EPERM, if a later client has connected without reading. That may
have left, as `nbdinfo --size` does. A dead owner adds 0.2 s for each disk to a migration's pause, or 2 s if it died after the source's first read. A head of 0.3.0 holds nothing.

**A regression,** found by an independent tester of the fixes (a model): the held flush at first released a silent owner, as a write does. A revert then succeeded under that running
machine, although nobody had written. The flush now releases nobody. Another tester then showed that further flushes kept that silence fresh without asking
the owner, so a second start took the volume at once after the owner's gateway had returned. A flush that passes now asks too, and an expired silence is tested for 2 s again after a second without a wait.

That tester also showed that waiting 30 s for a silent owner froze every migration of a machine that had restarted after its host's crash and only read a disk, for 30 s for each such disk.
The wait protected nothing against an owner that returns later. The flush now waits as long as a first access does, and a tenth of that if one has already found the owner silent.

**Tests.** `test_second_start_cannot_migrate.py`, `test_migration_beside_a_dead_owner.py`, `ReaderFlushTest`, and the mistake `FLUSH_OF_READER_IS_NOT_HELD` of `ownership.pml`.

## What remains

**No live owner at the flush.** Two starts have only read, or the first has closed its socket, or its gateway is silent, or was so within the 20 s for which the head remembers that. The second is migrated, and the first then writes and leaves.
There is no owner whose release could end a hold, and the gateway sees the same requests if the first is the source and the second a backup.
Refusing the flush would fail every migration of a machine that has not written since its last one. The expected failure is
`test_target_of_a_second_start_is_outdated_by_a_first_start_that_had_only_read`.

**An outdated machine on NVMe.** The controller reports no volatile cache, so Linux sends it no flush. Reporting one would not help: for a file or device, QEMU skips the flush of a disk that
has had no write since the last. A trace of QEMU 7.2 with a file and `cache.direct` showed no request during a migration after a read, or after a write and its flush, and one after a write alone.
An idle source thus sends nothing, and its target is a new export beside an outdated one. So is every boot or migration after a takeover whose old export has not been deleted yet, and refusing
it would stop those machines. Only the program that starts the migration knows the source. The expected failure is `test_target_of_outdated_export.py`.
