# A QEMU with a cookie base shared a session, and overwrote a newer writer

**Found by** an independent tester of the clients (a model), on real processes, with a fuzzer of real QEMU clients.

A session has no cookie base after an interrupted `nbdcopy`, after the upgrade from 0.2.0, or if QEMU lost its connection before
its first request. Every later QEMU 7.2 of that credential and address joined it, because it might be that client.

| How it showed | Cause | Fix |
|---|---|---|
| After an interrupted `nbdcopy`, every new machine got EPERM. | The gateway did not note that the session's clients had shown counters. | It does, and a client with a cookie base then gets a session of its own. |
| An older machine that had not written overwrote a newer `qemu-img convert`. | A client that had joined became the newest only after a read of sector 0. | Its first write always makes it the newest, unless it is fenced. Once it has written, nothing does. |
| A machine returned as the newest and overwrote a later one, or got EPERM as the only writer. | A reader had resumed the session in its absence. | No other connection resumes a session that has a user. It gets a new one that inherits the fence, and with its first write also the role of standing for the unknown client. |

| Option | Outcome |
|---|---|
| The first cookie base takes the session for itself | Rejected: if that is a new machine, the earlier one returns as the newest. |
| Each base gets its own session, and the old one stays | Rejected: it would fence every later start. |
| Fence a user that finds its session taken | Rejected: a backup could stop an idle machine. |

**A regression of the first fix.** The same fuzzer showed that the session of its own, which is opened at the first request, outranked a
client that had connected within a second after the handshake. If there is such a client, the connection now stays in the shared session.

**Cost.** The first write of a machine that was started under 0.2.0 fences a newer client that has not written. A reconnect of a
client without a cookie base writes the `clients` file twice.

**Open.** While a user that has written is connected, a further client of its arguments and address starts fenced, such as the target of
a migration within one host. It has the bytes of the unknown client's return. A client without a cookie base that resumes a session
and does not first read sector 0 keeps that session's rank, because a new rank at each reconnect would fence migration targets.

An independent tester of the tools (a model) showed that the cost above pauses the target of a migration whose source has been idle since the
upgrade. A record of 0.2.0 has no cookie base, so the source's reconnect has the bytes of a new machine after a killed one. Without the renewal,
that machine is overwritten as in the second row of the table. The refusal stays, as an expected failure in `test_cookie_base.py`.

Two histories of the fuzzer ended in an unexplained EPERM. Both shrink to a QEMU 7.2 that loses its connection before its first request and is
fenced. The next one with its arguments and address joins that session, because it may be the first. Both pass if the first one reads before.

**Test.** `tests/system/ownership/test_shared_session.py`.
