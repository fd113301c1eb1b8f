# Chain changes in the config leader

## Problem

A 30% cut and its healing need over 100,000 chain changes. Each has five steps, any message can be
lost, any participant can restart, and the leader can change between any two steps.

## One evaluation function instead of a handler per event

The first sketch had a handler for each event (report, timeout, server failure, commit) in each
phase. It was dropped before it was written: the table has about forty cells, and most of them are
"check again whether we can go on".

Now an event only updates the volume's state and queues the volume. `evaluate_volume` looks at that
state and does whatever is next. A lost message, a new leader and a returning server need no code
of their own: a new leader finds a member that is prepared but not active, and sends the Activate.
The queue also gives priorities and bounded work per loop iteration in one place.

The cost is repeated evaluation, which `config-throughput.md` measures.

## A proposal is not written to etcd

The initial design commits each proposal and then its activation. The first commit only ensures that
no epoch number is used twice. Committing a term once per leadership, and putting it in the high
digits of the epoch, ensures the same. That halves the commits and removes one etcd round trip from
every failover. A replica that an abandoned proposal created is then in no record. It is found in
the server's inventory, and the heartbeat's digest covers a lost report.

## Where the initial design was silent

- **A member on a visibly old disk** (its prepared epoch is below the last active one) is not a
  witness. It counts like a lost disk for the lone-witness rule. Counting it as the second restarted
  witness would accept a pair in which one disk is known to be old and the other may be.
- **The source of the log** is a remaining member whenever the remaining members suffice. A member
  that leaves because the others cannot reach it often has the longest log, and as the source it
  would fail every Prepare.
- **A delete order is withdrawn** when fewer than two members are full before it is delivered. An
  order for an unreachable server can be hours old.
- **A member that was dropped while cut off** keeps reporting its stall. The leader answers with a
  Seal.

## Bugs that the simulator found

| Symptom | Cause |
|---|---|
| 7% of seeds waited for a lease forever | `set.emplace(...).first == set.begin()` has an unspecified evaluation order, so the wakeup timer was not started |
| A live server stayed unreachable | A delayed heartbeat of a dead process looked like a restart, and the live process was then ignored as the previous one |
| A gateway that reached only followers stalled forever | Followers dropped its stall reports; they now forward them |
| One seed in 130,000: I/O to a deleted volume waited forever | The gateway had subscribed to a replica whose next snapshot no longer had the record |

None of them was a safety violation.
