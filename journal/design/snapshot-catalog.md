# The config service stores no snapshot table

**Problem.** The chain has the authoritative table, as a function of its log. The config service must list it, order a deletion against a
clone's creation, count it against quotas and survive `config rebuild`, without making a mass fault slower. The design asked for a cached table
under one etcd key for each volume, and for an intent in etcd before each deletion or revert.

| Option | Cost |
|---|---|
| A cached table and an intent in etcd | A million snapshots are about 60 MB more in every replica's load and in etcd. Every command needs a commit before and one after. A restored store brings back an old intent, which may be a revert that was refused. The cache needs its own repair after a rollback, a salvage and a rebuild. Not built |
| **No record. Each command first asks the head** | `snapshot list` needs a working chain, and a snapshot that a rollback has discarded vanishes without a notice |

The query is also the fence. The head ignores a request whose `(term, request_id)` is below the highest that it has seen, and answers only when no
table record is uncommitted. After its first report a job therefore has a table that no abandoned job and no deposed leader can change. `TableJobs`
runs one job for each volume at a time, and a command is a function from the table to the next change, called until it returns none. That one form
covers retries, a change of leader and the cleanup.

What the leader keeps in memory comes from `ReplicaStatus.snapshots`: a count, bytes and the hidden ids. A clone's reference is its own
`VolumeSpec.parent`, so a rebuild restores it with the activation.

## Races that the first sketch had

| Race | Rule |
|---|---|
| The last clone is deleted, the leader removes the hidden snapshot, and loses the uncommitted deletion of the clone with its leadership | A reference ends only when the record that ends it is committed |
| A revert is refused for an owner, while a resent copy is in transit and finds none | Only the answer to the latest copy is a refusal, and a revert carries the owner table's version |
| A rollback loses the last fills of a flattening and keeps the table index, so the resent detachment applies | A change is planned again in each epoch |
| A clone is created in several steps, and the snapshot is deleted before its record exists | The job pins the snapshot until the operation ends |
| Right after a forced rebuild the leader has heard no member, so it takes a parent for a volume without snapshots and deletes it. `SeparateCloneTest` found this one: the clone got `EIO` | While servers are missing, a deletion waits until each member has registered or timed out |

The commit before a creation looked unnecessary, since a new leader takes its ids from the clock. It is needed: a salvage marks snapshots as lost up to
the committed `last_volume_id`.

## A deleted parent

It stays a volume, with `is_hidden`, so that recovery, scrubs and rebuilds need no new case. Its name is released only after every member has stored
the flag, because a gateway without the config service takes an answer of the chain as proof of the name. The cleanup then deletes the snapshots
without clones and reverts to the last one, which frees the live layer with no new record type.

## A salvaged parent

A salvage declares gaps lost, and the members then return older data for those blocks. An operator accepts that for the volume, but not for a
thousand clones of other tenants. An earlier prototype, not in the history, served them that older data. The salvage now commits
`(last_volume_id, first lost index)` with its epoch, and the gateway refuses every snapshot at or below that id and at or above that index. It accepts a
reply only from the epoch of its record, so it cannot have the data without the mark. An interval of indexes alone would be wrong after a later
rollback reuses them.
