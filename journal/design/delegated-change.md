# The head runs the changes of a working chain

## Problem

The independent check found seven healthy volumes stalled for a whole config outage of 300 s. It had begun
0.4 s after rebalancing started to move them. Every change sealed the chain first, and only the leader could
activate the next epoch, after a commit to etcd. Background work thus turned a config outage into an I/O
outage. The exposed time is not a few milliseconds: a leader goes on sealing chains until it notices that
etcd is gone.

The simulator had missed it, because its config outage always began on a settled cluster. It now begins at a
random point of a drain or a rejoin. The mutation `leader_runs_background_changes` restores the old
behaviour, and fails that check.

## Options

| Option | Outcome |
|---|---|
| A member that has not prepared aborts the proposal, and all unseal | Rejected: it does not cover the time from the last Prepare to the commit, which is where a lost etcd leaves every change |
| After a timeout, the members return to the old chain | Rejected: the new epoch may be committed. The config store and the members would then disagree, and a joining server could be the only witness of an epoch that never ran |
| After a timeout, the members finish the change | Rejected: it needs the abort too, and both would run only in outages |
| Commit the intent, then let the members run the change | Rejected: a second commit, and a new leader must still ask the members what happened |
| The head runs every such change, and the leader commits the result afterwards | Kept. The config store can be one epoch behind, but never on another branch, and the path for an outage is the usual path |

## Why it is safe

The leader delegates only if every member is active. That removes the hard parts of a change. The head has
not restarted, so its log is the longest. Every member gets sealed, so no lease must expire. Only the head's
process can decide, and only once, so an epoch has at most one delegated successor.

What is new is that an epoch can serve before it is committed. A later leader starts from the old epoch, and
any one old member can be its only witness. So **every old member stores the decision before the new epoch can
serve**. A member that leaves stores it before the first activation. One that stays stores it with its own
activation, without which the new epoch acknowledges no new write and grants no lease. A seal report carries the
decision, and the leader adopts it before anything else. A witness without it proves that the new epoch has
not served, and the seal ensures that it never will.

Three things followed from the leader being behind:

- It may order the deletion of a joining replica that has just become a member. An order now names the epoch
  of its record, and is void for a replica that has prepared a later one.
- The head builds the new record on its own copy, whose spec may be old. A gateway keeps the newer spec, or a
  grown volume would shrink for a moment.
- A gateway can know an epoch that is never reported, because its head died. Its stall reports count for the
  committed epoch.

A deposed leader's command can now complete a change, since the head needs no commit. That is harmless: the
head accepts it only while it serves the epoch that the command names, and a newer leader's seal stops it.

Spin finds no violation with one delegated change beside any other proposals, restarts and disk faults. It
finds one if a leaving member does not store the decision, and if the leader ignores a reported one.

The simulator at first missed the former in 8,000 seeds, because a member that had left was never the only
witness. The servers that carry I/O now often crash as the outage ends, and seed 31 finds it.

## What still waits for the config service

- A change that a fault needs, as before. That includes a member of either chain that fails during a delegated
  change. A joining server that fails before the decision does not count: the old members resume within about 2 s.
- A change whose members are not all active in the leader's view, for example because it cannot hear one.
- A change that the head has not finished after five failure timeouts. The leader takes it over, or a link
  that only leases use could block a drain forever.

## Mistakes on the way

- At first the members reported nothing until their activation. With a slow joining disk the leader adopted
  the decision while its statuses were old, took the members for inactive, and ran a change itself. They now
  report their Prepare too.
- That left statuses that the network delays. Three of a million seeds adopted a decision without one, ran a
  change in the leader, and lost the config service during it. For two failure timeouts after such an adoption,
  a member with an older status now counts as prepared, which the decision proves. The rule now
  applies after every activation, which needs no deadline of its own. Writing the proof into the stored status
  would need no clock, but an older status in flight would overwrite it.
- A change could start between the report of a decision and its adoption, and left the new epoch marked as
  sealed. A review found it.
- The first probe checked only the links of the head. See `bugs/overload-collapse.md` for what the others cost.
- Once the leader no longer repeated the activation, the members' list of retained replicas only grew, and its
  limit cut off the newest entry. A repair or a rebuild would then have missed the one replica that still existed.
  The command now carries the current list. A review found it.
