# Splitting the config leader into components

## Problem

The leader's state was one mutable struct, `Zone`. 42 of the 54 source files took it, 13 changed the volume record in place, and each had to
remember the write, the index of names and the tenant's total. Most status functions took it without `const`, so a query could add a server.
Ownership, freshness stamps, snapshots and mass faults all change these files.

## Decision

[architecture.md](../../docs/architecture.md#code) has the components. The choices that were open:

| Question | Options | Choice |
|---|---|---|
| How a record changes | A method of `Catalog` for each change; a mutable reference and a separate write; a function that `Catalog` calls with the record | The last. With one method for each of about 20 changes, the rules of chain changes would have moved into the catalog. A mutable reference enforces nothing |
| Names and tenants' totals | Each caller updates them, or the catalog compares the record with what it has listed | The comparison. It costs a copy of each name, and removed the hand-written updates in resize, rename, rebuild and deletion |
| Actions of `ChainController` | A queue that the leader drains, or an interface that it calls | The interface. After `evict_server` the controller reads the verdict in the same evaluation, so a queue would have changed the behavior |
| `chains` and `gateways` | Independent, as first planned, or `chains` reads `gateways` | It reads them. A commit query needs the subscribers, and a handover the attached gateways. An interface between the two would have repeated `GatewayDirectory` |
| Enforcing "may only read" | Types alone, or a script too | Both. `ChainTable` hands out its mutable dependencies only from non-const methods, since `const` does not pass through a reference member. The script refuses a mutable reference to another layer's state |

`ServerState` had three owners' fields. The record is now the catalog's, the liveness that of `ServerHealth`, the reported replicas are a `ServerInventory` in
`chains`, and the unsent commands are in `CommandSender`. Stall reports moved from the failure detector to `chains`, because they change only volumes.

`VolumeWrite::kDeferred` remains for a change that takes several steps, such as an activation with a rollback. A write after each step would have
allocated further revisions.

## Evidence

A script made the mechanical part of the change, so that it could be repeated on each new state of the main branch. The digests of the simulator's
seeds 1 to 200, which cover the time, the endpoints and the size of every message, are equal before and after.

`config_storm --servers 300 --cut-off 90 --volumes 20000` took 2.0 to 2.5 s of user time before, and 2.0 to 2.8 s afterwards, in 8 alternating runs on a
loaded machine. The second build also had the other changes of that hour. A difference below about 10% would not show.

Two differences are outside of what the simulator does. `catena server add --address` now regroups the hosts at once; before, that waited for a
registration with another address or host name. In a rolled-back store, a changed record now updates the servers' lists of volumes.
