# A forced rebuild shrank a volume for good

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** A volume was resized after the backup of etcd, and its servers were down during `config rebuild --force`. When they returned, it kept the old size
and the status was OK. A finished import got its temporary name back, with the advice to delete it. After a lost `volume attach`, the next one succeeded and fenced nobody.

**Cause.** A returning server was compared with the rebuilt record only by its epoch, which a change of the spec keeps. The rebuilt record had the higher revision and replaced the server's.

**Fix.** A server that a rebuild has missed registers only with its activations, so the leader reads them before it sends any. The size and the sequences take the higher value,
and a completed name replaces a temporary one. The limits and the read-only flag are merged against the values that the rebuild adopted, which the record keeps, so a later change
by the operator wins. While such a server is missing, no incomplete volume from before the rebuild is deleted or advised for deletion. An attachment takes its sequence from the revision, which the rebuild has raised.

Asking for a second rebuild was rejected: it would suspend every credential again, and undo the operator's changes since the first.

**Cost.** One more registration of each missed server, and up to about 30 bytes in each record.

**Tests.** `MissedSpecTest` in `sim/cluster/rebuild_test.cc`.

**The first version had two gaps,** which the next tester (a model) found. After a second forced rebuild, a server that had merely been down passed for one with later values, and
made a volume read-only again. The record now bounds the lost revisions from above too. And a second rebuild that adopted a missed epoch took that epoch's whole spec, which undid
the operator's changes since the first. It now keeps them.

A third gap has [its own entry](update-after-forced-rebuild.md).

Names and deletions have [another](names-undone-by-rebuilds.md).
