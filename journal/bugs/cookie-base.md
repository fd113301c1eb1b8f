# An older remote TLS client overwrote the current writer

**Found by** independent testers of attachments and of the clients (models), on real processes.

**How it showed.** A QEMU that had lost its connection returned as the newest writer: after a proxy's orderly close,
after two gateway restarts, after `resize --reconnect`, after its successor had migrated away, from a new address, or
by first reading sector 0. In the mirror cases a new machine got EPERM, or EIO under a reused name, because its
predecessor had died unseen or an older reader shared its credential.

**Cause.** The gateway knew only credential and address, and guessed the rest. An orderly close counted as an exit, and
since cfc9581 a read of sector 0 counted as a new machine.

## What a client reveals

| Evidence | Result |
|---|---|
| The negotiation | Traced with QEMU 7.2: a reconnect and a first connection send the same options. They do differ from those of most other programs, which select no meta context. |
| `NBD_CMD_DISC` | Proves an exit. A killed QEMU sends none. |
| An orderly close | Proves nothing: a proxy sends the same FIN as the kernel of a killed process. |
| A read of sector 0 | A guest can send it after a reconnect. |
| An earlier EPERM | QEMU pauses, and resends the write when it is resumed. |
| Limits that the gateway announces | QEMU applies them when it opens the disk, but whatever a new client then sends, an old one could send too. Not built. |
| The cookies | Through 8.0, the heap address of the disk's state with a slot index in its low four bits. Traced: equal after a reconnect, and different in a second process. QEMU's commit 8cb98a725e made them a plain index. |

**Fix.** The first request's cookie base is part of an anonymous identity and replaces the address. A connection starts
as if it had none, so a new client still ranks by when it connected, and it moves to its old session if the base is
known. A base that changes within a connection is withdrawn, and the addresses of a process without randomization are
no base. No session is forgotten without `NBD_CMD_DISC`: old ones shrink to eight bytes in a list of fenced bases.

## Clients without a cookie base

Let A connect, write and lose its connection, and let a connection C with A's credential and address follow. Either A
has returned, or it was killed and C is new. The two histories can have the same bytes at the same times, so no rule
can give them different results. C therefore gets A's rank, whatever ended A's connection. If another client has
written, that is EPERM in both histories, and `volume attach` repairs the second. If none has, C writes in both, so a
restart needs no command. A migration needs one only if the target's host has such a leftover session.

Now let C write and lose its connection, and let D follow. D is either C, or A returning after C was a new machine.
Fencing D is the only safe result, but it would also stop every single machine at its second reconnect and its
second restart after a kill. 61f1bff fenced D if A's connection was lost and C began by reading sector 0, as a starting
machine does. The simulator and a tester then saw the only running machine get EPERM: a host crash, and any later
gateway restart, sufficed. The overwrite instead needs two machines on one host and volume, the older one without
any request between two lost connections. That rule was removed, and this case stays open.

The same holds for a return from another address, which has the bytes of a migration between two hosts with one
credential. Fencing it would break every such migration after any client of that credential had been killed.

A program other than QEMU opens a connection on purpose, and scripts often omit `NBD_CMD_DISC`. After an orderly close
it is therefore renewed if no other client has the volume, like a local process under a plain name.

**The check of the fix.** An independent tester (a model) found that a QEMU which failed to start left a session without
a base, and so fenced later machines. A client that closes in order without having read or written is now forgotten:
it has no outdated view of the volume. A machine that resumed a session without a base, as after the upgrade, was also
not recognized later. Such a session now lists the bases of its users. A third open case without a base is the return
of A after C has quit, which has the bytes of a migration back to that host.

**Cost.** With QEMU 8.1 or later over remote TLS, `volume attach` is needed where 0.2.0 guessed right: after a killed
machine if the volume was written elsewhere, and for a migration within one host after a reconnect. A reconnect writes
the `clients` file once more. No QEMU above 7.2 was available, so libnbd with the same options and cookies stands in.

[start-id.md](start-id.md) closes the three open cases for arguments that are printed for each start.

**Tests.** In `tests/system/ownership`: `test_cookie_base.py`, `test_tls_proxy_unfences_client.py`,
`test_indistinguishable_clients.py`, and `test_clients_without_cookie_base.py`, whose expected failures are the open cases.
