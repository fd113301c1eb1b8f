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

**What remains.** A head that has restarted or taken over in between has no such time, and ranks the client by its lookup.
Fencing it instead would hit every VM that waits for the config service after a power loss.

**Test.** `LateSessionTest.NewerWriterFencesAClientWhoseLookupHasWaited` and `AttachFencesAClientWhoseLookupHasWaited`.
`ClientWhoseLookupHasWaitedStillWinsIfTheHeadRestarts` asserts the remaining case.
