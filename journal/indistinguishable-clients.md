# Open: clients that the gateway cannot tell apart

**Found by** code review, and an independent tester of the clients (a model), on real processes.

**A rightful TLS writer gets EPERM.** Its predecessor lost its connection and never wrote again, and the volume was
written elsewhere. The predecessor's reconnect would send the same credential, address and negotiation, and must get
EPERM. A disconnect after reads proves nothing, because `nbdinfo` sends the same. `volume attach` repairs it.

**A new client gets EIO under a reused plain name.** A client of the deleted volume whose socket was closed would send
the same, and must not reach the new volume. The pinned name works.

**An old client reaches a reused plain name.** If version 0.1.0 deleted the name, or a rebuild and the gateway have
both lost their records, nothing shows that it was ever reused. Refusing every process that is older than the
`clients` file would stop all machines in the upgrade from 0.1.0, which has no pinned names. One rule also still
compares two wall clocks. No fix was built.

**Test.** `tests/regression/fencing/test_indistinguishable_clients.py`, expected to fail.
