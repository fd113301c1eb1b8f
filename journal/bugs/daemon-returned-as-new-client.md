# An outdated daemon or worker returned as a new client

**Found by** two independent testers (models), on real processes.

**How it showed.** A program connected, forked and exited. Its daemon closed the socket, or opened a second one, and overwrote its
successor. So did the second worker of an exited program after a gateway restart.

**Cause.** A record passed to a fork only if the gateway had ended the connection, and named only the first process that had
connected.

**Fix.** Processes with the same randomized stack address are one client. A record lists every process that has connected. A
gateway that may not read the address, as in a deployment, presumes a fork by its command: that takes over a record without
connections, and beside an open one it inherits only the first access, so it never writes together with an unrelated process. The
search of /proc has moved to its own thread.

A run of the tests without address randomization showed that the oldest daemon of that name can be the wrong one. The record now lists the
others, and lasts until all have exited. The first of them to connect continues the client, and the rest inherit its first access. At first all
only inherited, so the exited client's own writes outdated a restarted `qemu -daemonize`, as an independent tester (a model) showed
(`test_restarted_daemon_is_outdated.py`).

**Options.** Following presumed forks without a limit would pass the record of each killed `qemu -daemonize` from one machine to
the next for ever, so a client that is a fork itself is followed only after an interruption. Equal addresses prove nothing without
randomization, which the process's flags show.

**Cost.** One search of /proc for each batch of clients that exit without a disconnect. A worker's first connection waits for a
flush of the file. An unrelated daemon of the same name can be refused as outdated.

**Tests.** `test_outdated_daemon_writes_after_closing_its_socket.py`, `test_second_worker_becomes_new_client.py`,
`PresumedForkTest`, `ClientTableTest.EachWorkerThatHasConnectedStaysTheClientOfItsExitedProgram`.
