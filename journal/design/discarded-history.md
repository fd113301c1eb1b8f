# Discarded history must not return

## Problem

A block's version is the log index of its last write, and a returning replica is trusted through its commit
index. After `catena volume confirm` on a disk that lacked 50 writes, the chain assigned those 50 indexes again.
The other two members then returned as "merely behind": 50 of 80 new, acknowledged writes reverted. With only 20
new writes they were ahead of the chain, and the volume never healed.

`confirm` was one of five ways to the same state. The others are a lone restarted witness whose peers are blank
or removed, two witnesses on old disks, a forced rebuild that misses an epoch, and the new salvage.

## Options

| Option | Outcome |
|---|---|
| Jump the log index by 2^40, so that new writes always win | Rejected: the discarded writes still return in every block that was not overwritten, and the replicas differ |
| Forget the dropped members, so that they are deleted as unrecorded | Rejected: a member can return on a disk from before the rollback, and a repair reads from retained replicas. It also costs two full copies after every harmless `confirm` |
| One history number per volume, and a replica of another history is emptied | Rejected: a confirmed temporary member needs the older retained replica to become full, and that one is a valid prefix |
| Put the epoch into every version | Exact, but changes the block map and every comparison for an event that is rare |
| List the rollbacks in the record: previous epoch, epoch, last index | Kept |

A replica is *divergent* if it has not prepared a rollback's epoch, and has either committed more than that
rollback's last index or knows an active epoch that the rollback skipped. The prepared epoch already says
whether a replica was checked against a rollback, so no new state is needed for that. The rule has no false
positive when no disk was old. A change can therefore be recorded as a rollback whenever it *might* be one:
when all its witnesses have restarted and a member is missing, and once after each rebuild.

The replica checks the rule itself, at Prepare and before it serves a repair. A check in the leader alone would
miss the changes that a head runs, and a member that restarts on an old disk.

## Wrong guesses

- The first rule compared only the commit index. After a forced rebuild, a replica of the missed epoch can be
  *below* the rollback's last index and still differ, because that epoch discarded a suffix that the survivor
  kept. So a replica also stores the previous epoch of its last Prepare.
- Emptying a divergent replica whenever it joins would destroy the last full copy of a volume whose confirmed
  member was only a temporary one. It is emptied only while a member is full.
- A retained replica commits its records through the base index of the change that dropped it. That index is
  lowered to the rollback's, or the replica would later commit new records that were never acknowledged.
- A server that a forced rebuild missed often returns before the volume has changed. Discarding its epoch then
  would lose writes for nothing. The leader instead blocks the volume and asks for a second rebuild.
- The head's decision carries no rollback, so at first the leader ran each volume's first change after a rebuild
  itself. That exception had no end: in an audit, a config outage during a later rebalance stalled three healthy
  volumes for its whole length. The change is now delegated, and the leader records the rollback when it adopts
  the decision, at the decision's base index.

## Salvage

The first idea was that every member removes the lost indexes from its gaps. The members then differ for ever:
an interrupted backfill leaves blocks of the lost indexes on one of them, and no gap asks for those. So backfill
first merges everything into one replica. That one closes its gaps, and the others are emptied and copied from it,
which is a rollback to index 0. It closes them at the activation, not at Prepare, because an abandoned change
would otherwise leave a full replica and no record of the loss.

The offsets of lost writes are unknown, since only the lost replicas had them. Making every block that might be
stale read EIO would cover almost the whole volume. The command therefore reports the count and an upper bound in
bytes, needs `--accept-loss`, refuses while a guest is attached or a holder is merely unreachable, and leaves a
permanent line in `catena volume show`.

## What else a rolled-back store forgets

| Forgotten | Effect | Now |
|---|---|---|
| A revocation | The credential worked again | A rebuild suspends every credential until the operator resumes it |
| A credential | Its identity could be given to another tenant, whose volumes the old certificate then opened | A credential that is created after a rebuild refuses older certificates |
| The deletion of a tenant | A deleted volume on a server that was down returned to the next tenant of that name | Volumes carry the tenant's id, and the older tenant is renamed |
| The highest volume id | Ids repeated if over a million of the newest were deleted | Servers store it, and the clock bounds those that only missing servers saw |

Copying the revocations to the storage servers would avoid the suspension in most rebuilds. It is not safe alone:
a revocation is acknowledged before any server has it, and a forced rebuild may miss those that do.

## Checks

A tenth of the simulator's seeds with four or more servers start with one of five operator rollbacks. The checker
is a copy of the volume's checker, taken when the old disk was, so it expects exactly the writes that remain and
learns nothing from the code under test.

## Replicas that were emptied without discarded writes

Nine of a million seeds violate I5 at `776126b`, for example 50031, 56402, 310231 and 962050. In the traces that were
read, the replica had prepared an epoch that was later abandoned. A change that only might be a rollback was recorded, and
the replica was emptied although the checker knew of no discarded write. One member was full each time, so these seeds lost
no write. They do lose a copy that a merge could have needed. The rule must tell an epoch that served I/O from one that was
only prepared or decided, which needs the Spin model first. [skipped-activation.md](../bugs/skipped-activation.md) has the fix.
