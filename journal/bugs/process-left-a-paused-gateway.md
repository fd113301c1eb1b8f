# A process that left a paused gateway stayed outdated

**Found by** code review of [the rule for a host's gateways](one-client-for-each-host.md), which had caused it. Release 0.3.0 did not have it.

**How it showed.** A process closed its socket to a paused gateway, and wrote and disconnected through another of its host. After another client's write, all its new connections got EPERM.

**Cause.** That disconnect ends the process's lost clients on the other gateways. A client counted as lost only once its own gateway had seen the socket close.

**Fix.** The name of a client's entry lists its sockets, and the gateway that handles the disconnect asks the kernel whether the process has closed them all.
The resumed gateway asks too, or the end of the first of two connections would make the entry count again.

| Option | Verdict |
|---|---|
| End the client when its gateway resumes | It would also end one whose socket was closed only after the other client's write. |
| List the sockets inside the file | A reconnect must succeed while /dev/shm is full, and a rename would not fail if the list had changed. |
| Take a Unix socket that the kernel does not find for closed | The kernel creates the accepted socket in the client's network namespace, so an open one of a container is not found either. Only the shutdown flag of the gateway's end counts. |
| The same for TCP | Used if both gateways have one namespace, because a reset removes both ends. |

**Cost.** One more rename for each connection of a client that has several. The kernel searches all Unix sockets, but only for a process that has used two gateways.

**Limits.** The kernel gives no evidence for a client in another network namespace, and the name holds about 18 Unix or 4 TCP connections. Such a process still gets EPERM until it restarts.

**Tests.** `test_process_leaves_paused_gateway.py`, and the case `paused_gateway` of `test_process_stays_outdated_after_failover.py`.
