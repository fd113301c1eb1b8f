# One gate for format 3

## Problem

Ownership, freshness stamps and snapshots each add messages or records that a node of 0.2.1 would misread. It would skip a
snapshot record without an error. A 0.2.1 cluster must still upgrade node by node. The handshake negotiates a version for each
connection, but nothing read it, and a chain needs all of its members to agree, also those that join later.

## Decision

The zone has one format, in `ClusterRecord.format_version`. The leader raises it when every node that is not removed has
reported support. That field already existed, and a 0.2.1 replica exits if it is above 2, so old replicas need no further rule.

| Question | Options | Choice |
|---|---|---|
| Scope | For each connection, each chain or the zone | The zone. With the others every placement and rejoin would depend on versions |
| Reports | Commit each node's version, or keep them in the leader's memory | Memory. A new leader hears all nodes within a second, and a committed report would outlive a downgrade. The cost: the gate needs every node to report to the same leader |
| Telling servers | In `ServerCommands`, or in `HeartbeatReply` | Both. With commands alone, a server on an empty disk could join a delegated change before its first command. With heartbeats alone, a command could overtake the format |
| Superblock | Raise it at the gate, or at the first start | The first start, as from format 1 to 2. The store then needs no knowledge of the zone. The cost: a server cannot return to 0.2.1 with its data |
| Refusing old nodes | In the handshake, or in the config service | The config service, because `status` can then name them, and an old server logs the reason |

Nodes learn the format up to a second apart. The gate therefore decides only what a node sends. Every node of this version
accepts format 3 at any time.

Two details came from reading the races:

- The leader refuses old servers from the moment that it queues the format, not from the commit. Otherwise one could register
  in between and be given a chain.
- A restored backup has format 2 while the servers have 3, and a missing node would keep the gate closed. `config rebuild`
  therefore takes the highest format that a server has stored.

The simulator keeps the gate closed by running the config replicas with `max_format = 2`. That is the last step of a real
upgrade, and it lets the gate open under running servers and gateways without an option in either.
