# Resuming after a power loss without the missing servers

## Problem

A chain whose members have all restarted waits for each of them. With one of four hosts down, 13 of 14 volumes stayed
unavailable. The ways out were `volume confirm` for each volume, and `server remove`, which gives up replicas that a repaired
host would bring back, and starts full copies.

## The rule

A missing member is not awaited if it is skipped, two witnesses are fresh, and their log reaches every commit that the leader or a
gateway knows. `volume confirm` accepts one fresh witness, but there the operator looks at one volume. A skip covers thousands,
and may be automatic. With two, a loss needs two disks that were both copied after their last committed stamp.

`chain.pml` got the rule first (`HAS_SKIPS`). It asserts that a write which a skipped member holds is lost only after two such copies:
2.5 million states with a restart and two disk faults. Counting a stale witness as one of the two is found as a mistake. That search takes
40 s, so CI runs it without the extra restart.

## Options

| Question | Options | Choice |
|---|---|---|
| Where the skip lives | A confirmation of each waiting volume, in the leader's memory; a flag of the server's record | The flag. An idle volume changes its chain only with its next request, perhaps under another leader |
| When the volumes change | All at the command; each at its next request | At its next request, as after any fault. An idle volume then keeps its third member, and needs no rollback entry if that returns first |
| When it ends | At the server's registration; at a heartbeat of the working server | The heartbeat. A server that was only cut off does not register again |
| A server that runs is named | An error; no effect | No effect. `status` prints the command for the servers that are missing then, and one may return before it is run. The flag is still set, because the leader may not have noticed a failure yet |
| The gateway of a missing host | Match it by host name; do not wait for any unconnected gateway once a member is skipped | The second. A gateway reports its kernel's host name and a server that of the inventory, and they need not be equal. Connected gateways are still asked, and all are awaited for 3 s after an election |
| `recovery.skip_delay` | A second condition in the witness check; the leader sets the same flag | The same flag, so there is one path. It is off by default because of the two recent copies |

## What went wrong

- The API refused every body with a list, as a guard against deep nesting. It now accepts a list of scalars.
- Skipping a running server erased the blockers of its volumes, so the report omitted volumes that still waited.
- The first system test named two fixed servers. Placement had put them into the same chains, so no volume had only one of them.

## A skipped replica that returns with lost writes

The first version reported the loss, and then emptied that replica when it rejoined, like every divergent one. It thus destroyed the only copy of acknowledged
writes without an operator's command. If the server had been away for longer than `replace_delay`, a waiting delete order did the same.

| Question | Options | Choice |
|---|---|---|
| What marks the replica | A flag of its retained entry, set when the loss is reported; a rule over the scheduler's model | The rule: it is no member, and its discarding rollback is later than the last accepted loss. A flag needs a report to be set, and a server that returns during the rollback's own change has sent its status too early. It also misses a replica that has no entry, after a rebuild |
| Where it is enforced | The replica refuses a Prepare; the scheduler never asks | The scheduler, with the existing withdrawal of outdated delete orders. A refusing replica would fail one chain change after another |
| The release | A new command; `volume confirm --accept-loss` | The second, which already means "continue from this member and give up the rest". It sets one bit of the recorded loss |
| The way to the data | Remove the servers of the other replicas, as salvage required; `salvage --server` | The option. Removing a server affects all of its volumes |

A zone of three servers stays at two copies until the operator decides. A *member* whose current disk returns after the chain ran on old copies is still emptied: the chain
cannot change without it, and that case needs three broken disks or two and a blank one.

The tests are `PreservedReplicaTest.*` and `test_skipped_replica_with_lost_writes_is_preserved_for_the_operator`.
