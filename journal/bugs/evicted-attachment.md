# `volume delete` missed a client whose session was evicted

**Found by** code review of the fix for unknown attachments, and shown on real processes.

**How it showed.** Sixteen newer clients displaced a running VM's session and left. With the VM's gateway down, `volume delete`
needed no `--force`.

**Cause.** The table forgot the session without a trace.

**Fix.** It keeps a flag from the eviction of an unfenced session until its newest session writes, or `volume attach` runs.
While the flag is set, a deletion or salvage needs a report from every gateway, and a client that a gateway expects to
reconnect counts as attached. The flag uses the table's last byte, which 0.2.0 ignores.

A larger table was rejected because 0.2.0 could not read it, and refusing a 17th client because 128 connections are promised.

**Cost.** Such a volume needs `--force` while any gateway is down. A member of 0.2.0 does not keep the flag.

**Test.** The two tests of an evicted VM's attachment in `tests/system/ownership/test_forgotten_sessions.py`.
