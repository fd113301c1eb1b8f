# A reader removed a fence of version 0.1.0

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** After the upgrade, one `nbdinfo` over TLS let a fenced machine overwrite the live one. Also, a sole
new TLS machine got EPERM, `volume attach` did not end a killed client's attachment, and a machine on a read-only
volume hung.

**Cause.** A session of format 1 stands for a whole gateway, and the first client of unknown age adopted it and closed
it. Version 0.1.0 left no record of what a client had been told.

**Fix.** A fenced session of format 1 stays in the table and fences every client that may be older, unless its age is
unknown and nobody uses the volume. `volume attach` never renews one. A process that is older than the `clients` file
is told that a volume of 0.1.0 is writable.

**Cost.** A new anonymous client of such a gateway needs `volume attach` while the volume is in use elsewhere.

**A client with a start id paid that too,** as an independent tester of the tools (a model) found when a machine migrated back after the upgrade.
No gateway of 0.1.0 accepts a start id, so such a client is now never taken for one of that session. Without a start id, the target has the
bytes of a fenced machine's return, and the cost remains.

**Open.** The same tester noted that of two machines which shared a gateway under 0.1.0, the one that reconnects last after the upgrade is the newest.
That version let both write, and recorded neither. Keeping the session to refuse the second would also refuse every new client of that gateway
that lacks a start id. It was not built.

**Test.** `tests/system/ownership/test_upgrade_sessions.py`.
