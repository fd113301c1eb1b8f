# Long export names aborted a gateway or all config replicas

**Found by** an independent tester of availability (a model).

**How it showed.** 600 to 900 negotiations with 16 KiB export names aborted the gateway. With slightly fewer, the
request fitted and the reply did not, so the config leader aborted, and failover repeated it at each replica.

**Cause.** A gateway batches up to 1,024 lookups, and bounded their number but not their size. The transport treated a
message above 8 MiB as a programming error.

**Fix.** Negotiation refuses a name above 512 bytes, which no volume has, so a batch stays far below the limit. The
transport no longer aborts for any message: it logs, drops it and closes the connection, as it does for a full queue.
That alone would have left a lookup that is retried for ever, so both are needed.

**Tests.** `test_long_export_names.py`, and `OversizedMessageClosesTheConnection` in `socket_transport_test.cc`.
