# Ownership in the gateway

In 0.2.1 the client that connected last won, so the gateway had to guess which connection was which client. For remote
clients it did so from credentials, addresses, start ids and a heap address in QEMU's cookies. 18 of the 60 known issues came from
those guesses, and a machine that was started twice lost fsynced files even when every guess was right. The gateway now
guesses nothing. A client is a process that the kernel names, or a single connection whose past is unknown.

## Where a held write waits

| Option | Verdict |
|---|---|
| At the head | Its memory would grow with clients that it cannot see end, and each chain change would resend the payloads. |
| In the gateway, behind an explicit `ACQUIRE` | Chosen. The gateway sees the client leave and drops its writes. The head keeps nothing for a client that does not own. |

A held write still takes memory of the NBD server. A volume has a pool that is shared fairly, and a second one of 8 MiB that is
served in order of arrival. `nbdcopy` against an idle machine on the same gateway would fill both, and the machine's next large
write, which is what makes the held ones fail, would wait up to 60 s behind them. This came from reading the code, not from a run. Pausing the
connection at its first write would have stopped its reads too. Only a write that needs the second pool therefore acquires the volume before
it takes memory. If that fails, the write fails at once, or it would be held for a second minute.

The 60 s are the sum of the intervals between two `HELD` answers, each capped at 1 s. That needs no knowledge of why the chain was silent.

## Whether the owner is alive

The first plan was to ask the process table every time. That is wrong for `nbd-client`, which hands its socket to the kernel and exits. An open
socket without `POLLRDHUP` is now the evidence while there is one, and the process only without one. `POLLRDHUP` also shows a killed
client whose last requests are still unread. Without it, those would be reported as a live owner's, land after the successor's first read, and outdate it.

The head asks every shard of the gateway, and at first any shard that knew the volume but not the client answered that it had ended. Shards are chosen by name, and
`volume import` renames its volume. For an hour the shard of the old name would have had the head release a live, idle owner. A shard now says so only if the whole file has no such client.

## A daemon that inherits the socket

A process connected, forked and exited. After a gateway restart the record named only the dead parent, so the outdated child came back as a new client and overwrote its successor.

| Option | Verdict |
|---|---|
| Give every orphaned fork an unknown past | `qemu -daemonize` is one. |
| Find the socket's holder in `/proc/*/fd` while it is connected | The gateway's user may not read those, and the fork can come at any time. |
| When an interrupted client is found dead, pass its record to a surviving fork | Chosen. The stack address proves the fork where the gateway may read it, and otherwise the command name has to do. |

The name can match an unrelated daemon. The fork therefore inherits no ownership, which would block a restart for as long as it runs. At worst it is taken for an older client and refused.

## Whether the file of clients is complete

A process that has no record and is older than the file may have used the volume before the file was lost. But every script that starts a cluster and
then speaks NBD is older than the file too.

| Option | Verdict |
|---|---|
| Compare the file's wall clock time with that of the name's first use, as 0.2.1 did | Compares two hosts' clocks, and took four times in every volume's record. |
| The leader says "the zone has never had a volume" | A race: a script creates a volume within the second between two polls of a gateway. |
| The file stores the next volume id at its first contact | Also serves old processes on a gateway that was added later, but needs a history of names again. |
| The leader says how long ago it created the first volume, on its monotonic clock | Built first. 32 of 100 scripts were refused right after `dev up`, because the gateway still asked a follower, and a new leader would never have known. |
| The time of the first volume is committed, and every replica states its age | Chosen. The gateway adds the round trip and compares on its boot clock. It rests on the config hosts' wall clocks, but only a lag beyond the zone's age at the file's creation misleads it. |

At first an empty config store counted as a zone without volumes. A test with real processes then lost both the file and etcd, and a running machine read the
next volume of its name. Requiring a term was not enough either, because a rebuild starts one. The bootstrap now leaves a mark.

The file of 0.2.1 counts as complete unless it says that it replaced a deleted one. That trusts a file whose whole directory was
replaced while a machine was idle, if the machine stayed idle through the upgrade. The alternative refuses every long-running
process that opens a volume after the upgrade. The changelog has the step that closes the case.

After a loss of the file, the running owner is outdated by its own earlier writes. The log has its pid, so the gateway could recognize it. I
rejected that: pids repeat across boots, and a wrong match lets an outdated machine write. `volume handover` is the operator's way to say so.

## The file

A first read now waits for a flush, and 0.2.1 rewrote the whole file for each change, so the file is a log. A damaged entry cannot be skipped: the record before it may lack the first access, and the
client would get a later one. But a power loss may leave garbage at the end, and the gateway must start. The boot id
decides. Within one boot a write can only be cut short, and after a reboot no recorded process exists. The length has its own
checksum, because a damaged length looks like a short write.

A reconnect and a release wait for no write of the file, so a running machine survives a gateway restart on a full disk.

## The size

Every handshake waits for a read from the chain, which brings the chain's record. The reply to `OPEN` has the size too, but a
reconnect, `NBD_OPT_INFO` and a session of version 2 send no `OPEN`. One mechanism for all replaced three cases of cached and confirmed answers.
The cost is that no client can connect to a volume whose chain is stalled. It could not have read it either.

## Before the format gate

A head of 0.2.1 takes every new session for the newest. An unidentified connection may be an old client that returns, and the code that
guessed about that is gone, so it gets no session and its writes fail until the gate opens. At the gate every session is imported at once, not at
its next write: otherwise an idle machine would keep version 2 alive for the next release.

A client that a rollback has stopped still sends `RELEASE`. It does not if another client of its gateway has got the same number: each gateway restart released that one. Without the release,
a machine that has long exited would stay the owner in `volume show` and block the deletion.

## Naming the owner

The log has room for the gateway and the pid. Sending every gateway's host name to every gateway is quadratic, so a gateway asks the config service for a name when
it needs it, and delays a client's first refusal by 100 ms for the answer. Fetching it with the reply to `OPEN` missed every writer that came later.

A handover goes from the leader straight to the gateway and is stored in the client's record. In the volume's record it would have to bind to "the newest client"
at some later time, and be removed again.

## Deleting a volume that is only read

The session table listed readers too, so a volume stayed attached while its reader's gateway was down. The log now has only the owner, and a test deleted a base image
under a running machine. Refusing every deletion while any gateway is down would be safe, but one dead host would block the whole zone. Committing each attachment would put etcd
into every handshake. The leader instead remembers what a gateway had attached when its connection closed, until it reports again, is removed, or a write or an attach has outdated
those clients. A new leader does not know this.

## What a new client pays

Medians in milliseconds of 100 clients in a row (libnbd, Unix socket, three local servers on one disk), for three alternating runs on a loaded machine.

| Version | Handshake | First read of 4 KiB | First write of 4 KiB |
|---|---|---|---|
| 0.2.1 | 1.30, 1.21, 0.99 | 0.28, 0.25, 0.20 | 1.42, 1.36, 1.06 |
| Ownership | 1.23, 1.15, 1.08 | 0.72, 0.58, 0.45 | 0.65, 0.62, 0.38 |

The first read now waits for `ACCESS` and a flush. I expected a slower handshake too, since it adds two exchanges with the chain. The likely reason that it is not: an append is
cheaper than the replacement of the file, which 0.2.1 paid there and again before the first write. The two changes were not measured apart.
