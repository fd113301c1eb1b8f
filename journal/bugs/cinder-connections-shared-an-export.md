# Connections of one host inherited or ended each other's export

**Found by** an independent tester of OpenStack and NVMe (a model), with real Cinder services.

**How it showed.** A failed attach left an export without a handover, with which a later migration could not write. Cinder's own
connection on the instance's host ended the instance's export.

**Cause.** An export was keyed by the host alone, and was created before a step that needs the chain.

**Fix.** The export is created last, and a new attachment replaces a leftover. A connection that belongs to no attachment has its
own export. The driver notes the export's name in the connector, which Cinder stores. A repeated connection of an attached host
may be an update or a further user, so it gets the attachment's export and leaves a second one for its termination to end.

**Cost.** The driver infers a connection's purpose from the volume's status and attachments. A first rule used the connector's
`mode`, which Cinder 21 sets only for some attachments, and gave a repeated update the wrong export.

**Tests.** `test_failed_attach_breaks_later_migration.py`, `test_second_connection_of_host_ends_export.py`.
