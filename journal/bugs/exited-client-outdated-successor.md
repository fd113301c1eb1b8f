# The requests of an exited client outdated its successor

**Found by** two independent testers (models), on real processes.

**How it showed.** A machine on the TCP listener was killed with throttled writes, or a program exited with reads, a write and a
disconnect in its socket. The next start read first, and then got EPERM for good.

**Cause.** A FIN waits behind unread requests, so the gateway reported the owner alive. A new connection waited only for one that
had written, and the end of its negotiation resumed it regardless.

**Fix.** A backlogged connection also asks the kernel whether any process still has the peer's socket. A new connection waits for
every disconnecting one that has unread requests, and reads nothing before its start. That wait had never had an effect, and at
first it made a reconnecting owner wait for the held write of a draining connection. It now skips those, and ends after 10 s
without progress.

**A regression,** found by an independent tester of the fixes (a model): any unread request counted as a write, so reads that waited for a
stalled parent held every new client. The gateway now reads ahead, and waits only for a write.

**Cost.** A new client waits for the throttled requests of a writer that has disconnected. A successor on another gateway cannot
know of a first write that has not been read, so [that write fails](unread-first-write.md).

**Tests.** `test_killed_tcp_client_outdates_its_successor.py`, `test_new_client_overtakes_disconnect.py`,
`test_exited_reader_blocks_new_clients.py`.
