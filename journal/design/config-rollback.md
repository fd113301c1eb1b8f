# Detecting a rolled-back config store

## Problem

If etcd is restored from an old snapshot, the leader believes in chains that have since changed. A
dropped member of such a chain looks like a valid witness, so a chain change could fork the volume.
The leader would also reuse volume ids, and delete replicas that it does not know.

## Evidence

A server or config replica that has seen a higher revision or term than the store has, or a replica
with a volume id that the store has not assigned.

**A deposed leader sees the same evidence.** It cannot tell the two cases apart by looking. So it
commits the verdict: the commit of a deposed leader fails and it resigns, and otherwise the store
really is behind. The committed flag also survives further elections.

**The revision to compare with** is the one at the start of the leadership, or the last one sent to
that server. The current one would hide a small rollback as soon as the leader had made a few
commits.

**Who has the evidence.** At first a server learned the revision only with a command, so after one
lost chain change just three servers knew, and a majority without them proved nothing. The leader
now sends a changed revision to every server once a second.

## Waiting

Waiting for a majority of servers after every election would add to each failover, and would block
a leader while most servers are cut off. A replica that has seen a commit since its process started
remembers the revision itself, so it starts at once, or lets the leader start. Only after a restart
of every config replica does the leader wait for the servers.

## After a rebuild

Normally a replica whose volume id has no record belongs to a deleted volume. After a rebuild it may
belong to a volume that the rebuild missed. The store therefore records the highest id at the
rebuild. An unknown replica up to that id is reported and kept, unless it has never held a write.

## Volume ids after two rebuilds

A rebuild skipped a million ids above the highest one that a server reported. If every volume created after a
first rebuild had been deleted, a second rebuild chose the same ids again. The servers remembered them as deleted
and refused the seal, so the independent check's `volume create` never finished. Each rebuild now skips a million
more than the one before, counted by the term, which the servers store. Storing the highest id on the servers
would be exact, but changes their format. Ids could still repeat if over a million of the newest were deleted;
[discarded-history.md](discarded-history.md) has the rule that replaced this one.
