# A config outage stalled a change with two partial members

**Found by** code review, as a limit of [the standby runner](sealed-chain-in-config-outage.md).

**How it showed.** One member was being drained, and the leader, which could not hear a second one, sealed the chain to drain that too.
A config outage then stalled the volume until its end, with all five servers running.

**Cause.** A decision put all full members first. A backfill can end between the leader's Prepare and a runner's, so with two partial
members they could have decided different orders for one epoch. The leader therefore gave such a change to no standby runner.

**Fix.** Only the head has to be full: a backfill that ends within an epoch has always left a full member behind a partial one. A decision
now moves no member but the first full one. If the planned head is full, the order is the planned one whoever decides it.

`spec/chain.pml` has a fixed order, which is what the fix establishes, but no default bound gave its standby runner a joining server.
With two of four servers in the first chain Spin finds no violation in 205,932 states, and none in 1,545,692 with a restart.

**Test.** `TwoCopiesOutageTest` in `sim/cluster/standby_change_test.cc`.

## Still open

| Case | Attempt |
|---|---|
| A joining server fails too | In the model, a standby runner returned to the old members in the next epoch, as a delegated change does. Spin found a violation after 42,062 states (two of three servers in the first chain). The old members cannot know whether the leader has committed the new chain, and only the store can tell them |
| The change repeats an attempt that had sealed the chain | Not built. A runner of the first attempt may have activated some members, so the rule that a runner starts only on a member that serves the old epoch is all that keeps the members from deciding two successors. The model has one runner and cannot check a replacement |
| The first change after a rebuild | Not built. It is a rollback, which only the leader can record |
