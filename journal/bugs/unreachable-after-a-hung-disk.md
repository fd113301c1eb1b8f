# A server stayed unreachable after its disk had recovered

**Found by** an independent tester (a model), in the [fix for delayed heartbeats](starved-host-verdicts.md), before any release.

**How it showed.** A disk hung for over 20 s, and meanwhile its server registered with a new leader. After the disk had recovered, the leader ignored every heartbeat as outdated.

**Cause.** The server's clock at a timeout was estimated from its last heartbeat and the time of the last *contact*. A heartbeat with a hung disk is no contact, so a new leader had none, and the estimate lay decades ahead.

**Fix.** The estimate uses the arrival time of that same heartbeat.

**Test.** `tests/system/availability/test_server_returns_after_hung_disk.py`.
