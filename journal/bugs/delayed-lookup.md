# A client whose lookup had waited overwrote a later one

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** A VM connected to a gateway that was cut off from the config service for 4 s. A second VM started elsewhere
and wrote. The first then overwrote and fenced it, also after `volume attach`.

**Cause.** The answer to the lookup already included the second VM, and the head took everything that a gateway knew for older
than its client.

**Fix.** A head that has the time of a session or an attachment compares it with the connection's age, whatever the gateway knew.

**A regression of this fix.** An independent tester of the change (a model) found that `volume attach` in an outage of the chain
then fenced a client that connected after the command. For an attachment that waited for a new epoch, the gateway's knowledge
counts again (`AttachInAnOutageOfTheChainDoesNotFenceALaterClient`).

**A head that had restarted or taken over** has no such time, and still ranked the client by its lookup. The gateway now states
only what existed before the client connected. The leader records the time of each fence and attachment, and the answer to a lookup
has the sender's time and the age of the session table's version. Anything else counts from its arrival at the gateway.

| Option | Outcome |
|---|---|
| A lookup that has waited states nothing | Rejected: every VM that waits for the config service after a power loss would get EPERM |
| Only the leader's monotonic clock | Rejected: the same, because a new leader has no times |
| The gateway compares the recorded time with its own wall clock | Rejected: every hypervisor's clock would matter |
| The answering config replica compares it with its own | Chosen |

**Cost.** If the leader has changed too, the order rests on two config hosts' clocks, and can be wrong for clients that start within
their difference. Events that 0.2.0 recorded count as old.

**A regression of that fix.** An independent tester of the change (a model) found that after a power loss a dead reader on another host
fenced the only VM: a session that has not written has no recorded time. Trusting the lookup again would bring back the overwrite, and
recording every session would cost a commit for each reader. If the leader knows such sessions only from its first report, the head now
fences them instead of the waiting client. They have not written, so nothing is overwritten. If one is a live VM, it needs `volume attach`,
also if the waiting client only reads, as a second tester (a model) showed. Deferring the decision to the first write was not built.

**Test.** The tests of `sim/cluster/late_session_test.cc` with `LookupHasWaited` in their names.
