# An older remote TLS client without a cookie base overwrote the current writer

**Found by** independent testers of attachments and of the clients (models), on real processes.

**How it showed.** A client whose cookies are counters, such as QEMU 8.1 or later, wrote again after it was replaced: when it
returned from another address, after its successor had quit, or before its successor after a second gateway restart.

**Cause.** Credential and address were its whole identity. [cookie-base.md](cookie-base.md) shows that each case has the bytes
of a history in which the client must write.

**Fix.** Two rules.

1. `volume qemu-args` appends a new start id to the export name of a remote TLS client, which repeats it at every reconnect.
   Connections with different start ids never share a session. All processes with one start id are one machine and the targets of
   its migrations, of which only one runs, so the ambiguity between them is harmless.
2. A connection from an address without a session inherits the fence of the last writer with the same credential and start id, or
   of such a client that has connected since. This also holds without a start id.

Arguments that are used for several starts, as in a libvirt definition, keep the earlier rules plus the second.

| Option | Outcome |
|---|---|
| The start id replaces the address | Rejected: with reused arguments, the machine that replaces a lost one takes its session, and the lost one returns as a migration target. That is safe today. |
| Inherit the lowest rank of all addresses | Rejected: one killed client would fence every later migration with its arguments. |
| Have the client repeat something that the gateway told it | Not possible: the options of a reconnect come from QEMU's arguments alone. |
| An encoding that 0.2.0 ignores | None exists: it accepts only digits after the name. The leader therefore tells the command whether such a gateway is connected. |
| Treat a start id like an address | Rejected: after 64 killed machines every new one would start fenced. Old start ids shrink to eight bytes, like cookie bases. |

**Cost.** The output of `qemu-args` differs between two runs for remote TLS. A gateway of 0.2.0 refuses such a name, so a machine
cannot reconnect after a downgrade. Without a start id, a killed client now fences the next one of its credential at any address, if
another client has written in between.

**The check of the fix.** An independent tester of the change (a model) used QEMU 10.

| How it showed | Fix |
|---|---|
| A machine that had only read overwrote its successor, if the gateway had not seen its connection end. | A connected reader that negotiates like QEMU passes on its fence too, and is probed if it has the same start id. |
| A source's write made the gateway forget that its newer target might change its address. | Only the sessions that the write fences are forgotten. |
| After `volume attach`, a migration target got EPERM, and killed readers retired the running writer. | The gateway never learns the generation that the command assigns, so it now takes the writer from the recorded fence. |
| A boot on another host got EPERM after an attach that had found no client. | It inherits the generation of that attachment. |
| The only machine got EPERM if the gateway restarted before the chain had opened its session at a new address. | The record keeps its predecessor until then. |
| A migration target that was killed before an attach fenced the next boot. | A writer forgets such sessions again after each new fence. |
| An interrupted `nbdcopy` fenced QEMU 7.2 on every host. | See [shared-session.md](shared-session.md). |

A machine whose address changes and changes back resumes its first session, and is fenced. [forgotten-start-id.md](forgotten-start-id.md) covers
more than 4,096 retired start ids. Two more finds stay. A gateway of 0.2.0 that is down while `qemu-args` runs refuses the name until it is upgraded: omitting the start id
whenever a gateway is unknown would silently lose the protection, and failing the command would only move the error. And an attach of another gateway fences a later boot with the same
arguments, which has the bytes of the client that the command must stop.

**Open.** A session from an earlier version passes its fence to another address only once it has written under this one. With reused arguments the three cases remain, except a return from another address after a writer with other arguments.
One race remains for all: a client that returns from another address gets a new generation, and so outranks a successor that has
connected and not yet written. It has the bytes of a later start with the same arguments on another host. If that successor is
connected from the old address with another start id, and the earlier connection is known to be lost, the client starts fenced instead.
Without this, a successor at the old address was worse off than before, when it had resumed the old session and fenced the rest. Applied to every
address, this let a backup fence the only machine, as a second independent tester (a model) showed. That tester also found that a newer
reader could hide an older one's fence, so of several sessions that have not written, the oldest now counts.

The simulator also showed that a reconnect which first reads sector 0 counts as a new start at its first write, and so fences a newer
client that had not written before that write was sent. Without that rule, a new start with the same arguments would keep an old rank, and
an older client could overwrite it at any later time.

**Tests.** `test_start_ids.py` and `test_clients_without_cookie_base.py` in `tests/system/ownership`, whose expected failures
are the open cases.
