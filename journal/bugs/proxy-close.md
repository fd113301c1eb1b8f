# An orderly close lifted the fence of a remote TLS client

**Found by** code review, and shown by an independent tester of attachments (a model), on real processes.

**How it showed.** A proxy closed the connection of a fenced machine, whose reconnect fenced the live one.

**Cause.** An orderly close counted as the exit of an anonymous client.

**Fix.** The chain tells the gateway whether a session was fenced when it closed. If so, and it had sent a write, the
next connection of that identity keeps the fence while the volume is in use.

**Cost.** After a fenced client was killed, a migration to its host needs `volume attach`.

**What remains.** A client whose connection closes before it is fenced returns as the newest. It looks exactly like a
migration to a host whose earlier client was killed, which must work. [cookie-base.md](cookie-base.md) closes this.

**Open.** A client whose connection is closed in order before its first request is forgotten, and returns as the newest. It has read
nothing, and a real machine reads sector 0 as it starts. Remembering it made every failed start fence the next one with its arguments.

**Test.** `tests/system/ownership/test_tls_proxy_unfences_client.py`.
