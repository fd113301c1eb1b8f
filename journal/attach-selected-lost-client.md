# `volume attach` selected a remote client that no longer existed

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** A backup over TLS was interrupted. From then on the command fenced the gateway's only machine.

**Cause.** The session of a lost anonymous connection stays open for good, and the head selects the newest open one.

**Fix.** While an older client is connected, the gateway closes such a session in the chain and keeps its generation. It
does so at once for a reader. A writer may only be idle, so it gets the first `volume attach`, and the second selects a
connected client. A revocation releases the sessions of the connections that it closes.

**Test.** `test_attach_passes_over_a_lost_client` in `tests/regression/fencing/test_cookie_base.py`.
