# An unforced deletion trusted the leader's last report

**Found by** independent testers of the metadata and the core (models), on real processes.

**How it showed.** `volume delete` without `--force` deleted a volume that was being written, if the leader heard neither its gateway nor its
head. It also missed the second reader of a cut-off gateway. Renaming and salvage shared the guard.

**Cause.** Only the head reports a new owner, but any reachable member made the leader trust its cache. The head did not report a
further reader on the same gateway, so that gateway's earlier report passed as proof that it had none.

**Fix.** `ClientGuard` asks the members, and accepts only a status from after the command that includes every commit. Without one, every
gateway must have reported since the command. The status names the newest reader's number, and the head reports every new client.

| Option | Outcome |
|---|---|
| Every member reports a new owner | Rejected. Silence would still pass as evidence |
| Ask only the head, as the snapshot commands do | Rejected. A broken volume could no longer be deleted or salvaged without `--force` |
| A log record that closes the volume to new clients | Not built. It needs a new format, and a way to reopen the volume after an interrupted deletion |

**Cost.** A status of each member for each deletion, and one of the head for each new client. A refusal takes 2 s instead of 1 s.

**What remained.** A client that started between the members' answer and the commit of the deletion was not seen, until
[the leader closed the volume first](client-between-check-and-deletion.md).

With the cached owner trusted again, the simulator's phase of commands fails 4 of 799 seeds.

**Tests.** `sim/cluster/client_guard_test.cc`, and the tests of deletions in `tests/system/guards/`.
