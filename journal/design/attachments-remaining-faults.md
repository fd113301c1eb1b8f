# Attachments without a record

The [first design](attachments.md) relied on the gateway's file and the chain's session table. Four faults
remained where one of them was missing or could not tell clients apart.

## A plain name reached a reused name

This happened after a client had closed its own socket, after the file was lost, and for a VM of f22f599 that had
not reconnected since the upgrade.

| Option | Outcome |
|---|---|
| Never reuse a name | Rejected: deleting and recreating a volume is routine. |
| Pinned only after `delete --force` | Rejected: it misses fenced clients and closed sockets, which need no `--force`, and punishes scripts that always pass it. |
| Pinned only if the client is older than the volume | Rejected: a script is older than the volumes that it creates. |
| Pinned only if the client is older than the gateway's file | Rejected alone: so is a script that starts its own cluster. |
| Pinned only if the file cannot be complete for this client and this name | Chosen. |

The file is complete if it is older than the client, or older than the first volume of the name. So the file has a
start time, the metadata store keeps one record per deleted name, and each volume inherits its name's history. A
closed socket now keeps the binding to its volume until the process exits.

A name that has changed tenants is refused to everyone without a credential, whatever the times say. A process
rule cannot protect a VM that is booted again from an old definition, and this rule needs no clock.

The costs: a libnbd script that drops a handle without `shutdown` and then recreates the volume gets `EIO` under
the plain name. The name records are never removed, at about 60 bytes each. Two hosts' clocks are compared, but
only for a reused name whose gateway has a younger file.

## Two TLS clients were one

Connections of one credential and address shared a session under a plain name, for the sake of `nbdcopy`. Each is
now a client, and the export omits `CAN_MULTI_CONN`. That also fixed a fault that nobody had noticed: under a
pinned name the flag was offered although the connections fenced each other.

## A rollback undid a fence

The session table is part of the log, so an older disk brought back the old writer.

Fencing everyone after each possible rollback is the simplest rule. It was rejected because most of them lose
nothing, and one, the lone witness, happens without an operator: a healthy VM would get `EPERM`. Instead the
members report the writer's generation while a fenced session exists, and the leader commits it. The head
restores it when its table is behind. The current writer has that very generation, so it continues by itself.

Recording every new writer would cost 60,000 records in a mass start, so a fence is recorded only while the table
holds its victim. The record is asynchronous, because a takeover must work during a config outage. Two cases thus
remain, each together with a rollback across the fence: the fence was never reported, or its victim had left the
table by a closed socket or an eviction.

## TLS hid the process

Under libvirt QEMU runs as its own user and needs a credential, which meant TCP and an anonymous client. After an
unseen death the gateway must fence the next client, and after an orderly close it must not, or no killed VM could
be restarted. No rule fixes both, since a reconnect is the same negotiation as a first connection.

`/proc/PID/fd` of another user is closed to the gateway, so a local TCP peer cannot be found. `SO_PEERCRED` needs
no privilege, and QEMU 7.0 speaks TLS on a Unix socket. The gateway therefore has a second socket that requires
TLS. It gives these VMs the exact identity and a path that is the same on every host. It is an option of
`qemu-args` because the command cannot know whether the VM's hosts run gateways.

## A slow seed

Seed 26680 of ab7b5e8 exceeded 300 s, and the product was not the cause. The run combined many clients, a deep
queue and about 400 fault events, each of which queues a burst for every guest. About 120,000 of its first 150,000
writes failed as fenced. The checker kept a failed write as a possible value until its own client overwrote it,
which a fenced client never does, and scanned all of them for each operation. It now requires that a fenced write
takes effect before its failure or never. That is stricter, and any later write removes it.

## An attach reached the next volume of its name

Six seeds failed with a fenced write on a volume that had one client (102049, 114630 and 147101 of 61b8c92;
166098, 191006 and 192353 of 95ac95c). In each, `volume attach` was issued for one volume and applied to the
next volume of that name, whose writer it fenced. The checker was right. The request had either been retried
through a leader change, or had waited in the leader for its gateway to connect, after which the leader resolved
the name again.

The leader now resolves the name once, and the request can carry the volume's id, which the command looks up
first. Other commands that take a name, such as `volume delete`, still apply a retry to whichever volume has it.

## A deposed leader answered a lookup

In seed 112215 of 95ac95c, and 21704, 150150 and 174348 of 38b8ac8, a new leader deleted a volume and reused its
name while a gateway still asked the old one. The gateway distrusted only followers, so a new client got the
deleted volume's size and `EIO`.

| Option | Outcome |
|---|---|
| Always ask the chain | Rejected: a stalled volume could not be opened by its name, although its requests would only wait. |
| A commit per lookup | Rejected: a mass start would wait for etcd, and so would everything else in the gateway's request. |
| Trust a leader that still hears its peers | Rejected: they may be as stale as it is. |
| A lease from the last commit, as for recovery grants | Chosen. |

A commit that succeeds proves that no successor was elected before it started. The leader confirms lookups for
1 s from then, and a new leader reuses no name for 2 s. Without the lease the leader still answers at once, but
marks the answer and starts a commit. The gateway treats that answer as a follower's: it asks the chain, and the
leader again every 50 ms. The first open after an idle second thus costs one more round trip to the chain.
