# An upload beside a stale reservation ended the instance's export

**Found by** an independent tester of the connectors (a model), from the code, and then shown with real Cinder services.

**How it showed.** An attached volume had a second, `reserved` attachment, as an aborted migration leaves. A forced upload from the instance's host
closed the instance's connection when it ended.

**Cause.** Any reservation made a connection count as an instance's, so the upload got the export of its host and then deleted it.

**Fix.** A reservation counts only for a host that has no attachment yet.

**Cost.** A second attachment on the same host, connected while the volume's status is that of a copy, gets an export without a handover.

**Test.** `test_second_connection_of_host_ends_export.py`, case `stale_reservation`.
