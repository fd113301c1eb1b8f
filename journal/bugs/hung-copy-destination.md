# A destination whose disk hung kept its copy

**Found by** an independent tester of healing (a model).

**How it showed.** The disk of a new copy's destination stopped answering. The idle volume stayed at two copies, and nothing named the server.

**Cause.** Only guest requests cause probes of a disk, and heartbeats need none. The scheduler saw a reachable server and granted the copy again and again.

**Fix.** Each heartbeat already starts a sync. If one has waited for 20 s, the heartbeat says so, and the server counts as unreachable until it completes. Its
replicas then count as no copies, and are replaced after `replace_delay`. `status` shows `server_disk_hung`.

A new state of the grant report was the first idea, but reports are sent only after a sync. Failing the store would have declared the replicas lost without evidence.

**Cost.** None known.

**Test.** `tests/system/recovery/test_hung_destination.py`.
