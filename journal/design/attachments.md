# Attachments: who a client is

At f22f599 an export was only a name, and a session belonged to a gateway. With default settings:

- An idle VM reconnected after a gateway restart and reached another tenant's volume under a reused name.
  Deleting its volume had needed no `--force`, because only open connections counted as attachments.
- Any clean disconnect, such as that of `volume export`, ended the session of a fenced VM and unfenced it.
- Two VMs on one gateway shared a session, so both wrote.
- The fenced session of a killed VM made a later migration to that gateway fail after the handover.
- QEMU reconnected forever to a volume that had become read-only.

All have one cause: NBD has no client identity, and a reconnect looks like a first connection. The
second and fourth fault pull in opposite directions, so no rule about connections can fix both.

## The identity

| Option | Why not, or why |
|---|---|
| A token in the export name, issued by `qemu-args` | The target of a migration and a second start of the VM use the same arguments. |
| The volume's id in the export name | Fixes name reuse for those who use it, on every listener and without state. Kept, but it tells no clients apart, and running VMs do not have it. |
| The peer process: id, start time and boot id | Chosen. It is exact, and the gateway can see whether the client still runs. |

A Unix socket gives the process with `SO_PEERCRED`. For loopback TCP, socket diagnostics give an inode,
which is searched in `/proc/*/fd` on a background thread. A search per connection would be quadratic for a
load generator with thousands of them, so one search remembers all sockets of the process that it finds.

One client per process would have made the jobs of fio fence each other. A process that forked without
`exec` and has its parent's name therefore counts as the parent.

A TLS client has no visible process, and neither has a TCP client of another user. It is known by
credential and address, and `docs/nbd.md` lists the consequences. The rule is to fence when in doubt. Only
an orderly close counts as the client's exit, because a firewall can reset the connection of a running VM.
The price is a `volume attach` after a client has died unseen. A lease would remove that step, but it would
also unfence a VM that was paused for longer.

## Where the state lives

| State | Place | Reason |
|---|---|---|
| The fence | The chain's session table, by gateway and client | Only the chain sees every write. |
| The client's generation | Also the gateway's file | The table holds 16 sessions. Without this copy, 16 readers would evict a fenced VM, which would return as the newest. |
| The client's volume | The gateway's file | The chain is deleted with the volume, and this fact is needed afterwards. |
| "Attached" | Derived from the table, in the members' status | It outlasts the gateway, and includes clients of a gateway that is cut off. |

Records in etcd were rejected: a new client would wait for the config service (I7), and a mass start would
be 60,000 commits.

A client id has 32 bits, because 16 sessions with 64-bit ids exceed the store's 1 KiB of commit state. The
gateway resolves collisions. The id is a hash of the identity, so the chain still recognizes a client after
the gateway's data directory is lost. A session of format 1 has no client. The first client that is older
than the gateway process adopts it, so a fenced VM stays fenced through the upgrade and `export` does not take its session.

## The cache

A gateway must open cached volumes during a config outage, and cannot tell that from being cut off. So the
config service keeps a deleted volume's name until a member has deleted its replica and the leases have
ended, and the gateway asks the chain before it trusts a cached name.

## Wrong guesses

- A follower's answer seemed as good as the leader's. In 2 of 1,200 seeds with name reuse, a lagging
  follower gave a new client the deleted volume. Such answers now need the chain's confirmation too.
- Binding a process to its volume from the first connection broke a program that deletes a volume,
  recreates it and opens a second handle. The binding now starts when a connection is lost.
- Keeping a volume attached after a process has closed its socket would need `--force` after every libnbd
  script without `shutdown`. Such a session keeps its fence and nothing else.
  That left the name unprotected; see [the remaining faults](attachments-remaining-faults.md).
- `volume attach` first preferred the current writer on its gateway. That is the dead VM when an operator
  has just started its successor there, so it now chooses the newest client.

## Measurements

On tmpfs, on a shared machine with a load average above 20, so only as a guide. The new build is cb4894c,
which also has the gateway's memory bounds and the XXH3 checksum.

| | f22f599 | New |
|---|---|---|
| Gateway CPU per 4 KiB write at 20,000 a second, without polling, four alternating runs | 24.8 to 25.3 µs | 25.2 to 25.8 µs |
| CPU of three config replicas while 3,000 volumes are opened, written and closed, one run | 0.11 s | 0.20 s |
| Config commits in that run | 0 | 0 |

With polling, the first figure varied from 29 to 100 µs for both builds and said nothing. The second is
30 µs more per attachment, which would be 2 s of CPU for 60,000; that size was not run.

Seeds 10,000 to 13,999 pass at 26ba96b, with 564 reused names, 711 killed clients and 3,674 sessions that were
opened again after an eviction.
