# A delayed connection outranked a later client, or started fenced

**Found by** independent testers of the clients and of attachments (models), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A machine that had connected to a paused gateway overwrote the one that replaced it. | Its age counted from `accept`. | The gateway polls its listeners every 100 ms. After a gap of over 1 s, a client counts from when the queue was last empty. |
| A machine that hung on a full disk, or behind a killed client, did the same after a gateway restart. | The negotiation had ended, so QEMU reconnected, but nothing had recorded it. | The last reply of the negotiation waits until the record is durable. QEMU does not retry its first negotiation. |
| A machine that waited for a liveness probe overtook a later one on its gateway. | The head relies on one gateway opening its sessions in order. | Later connections wait for that probe too. |
| A machine that waited behind a killed client started fenced. | Its session was created late, so it could claim no knowledge of earlier attachments. | The session is created with the negotiation, and only the requests wait. |

**Cost.** The write of the `clients` file moves from the first request to the negotiation, so a program that opens
volumes one after another waits for one write each. A probe can delay other clients of its volume for up to 3.5 s.
An older process that connects to a Unix socket late in a pause ranks too low, and may need `volume attach`. At first
every client did, as an independent tester (a model) showed; the TCP handshake or the process start now bounds the age.

**A slow negotiation.** One gateway opens its sessions in the order in which negotiations end, so a TLS client outranked
a later local one after a pause, as an independent tester (a model) showed. It now starts fenced if the later one has
written or connected over 1 s later. Without that margin, a reader that starts together with a machine could fence it.

**Open.** Beyond that margin a reader fences the only machine, as the same tester showed. That refusal replaces an overwrite,
so the fix stays (`test_reader_that_overtakes_the_only_vm_does_not_fence_it`).

**Tests.** In `tests/system/ownership`: `test_delayed_connection.py`, `test_waited_connection.py` and
`test_vm_whose_connection_waited_for_killed_client_stays_older`.
