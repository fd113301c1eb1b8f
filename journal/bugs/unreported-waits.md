# `status` missed requests that waited

**Found by** independent testers of the clients and of the core (models).

**How it showed.** With a gateway's disk full, its guests hung and `status` was OK. In a stall that outlasted a chain
change, `status` was OK for 2 s after each change, and then understated the wait.

**Cause.** The gateway reported the age of its oldest message to the chain. That omits requests that wait for the
`clients` file, and restarts when a backlog is sent to a new chain.

**Fix.** It reports the time since the oldest guest request arrived, or since the rate limits last delayed the volume.
Stall reports for chain changes keep the age of the message.

**Tests.** `test_full_gateway_disk.py`, and `ReportedWaitOutlastsAChainChange`.
