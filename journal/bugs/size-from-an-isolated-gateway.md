# An isolated gateway told a new client the size from before a resize

**Found by** an independent tester of the clients (a model).

**How it showed.** A gateway's link was cut for 2 s, the volume grew, and `nbdcopy` opened its pinned name there. It exited 0
with half of the volume. A VM started with the small disk.

**Cause.** For a pinned name, the gateway gave the leader and the chain 200 ms each and then used its cache. That suits a client
that reconnects, which knows a size already, but it applied to new clients too.

**Fix.** Only a client that may be reconnecting gets an unconfirmed size: the same process, or a remote client with the credential and
start id of a session. Any other waits up to 10 s for the leader or the chain, as with a plain name, and is then refused.

**Options.** Closing the connection once a larger size arrives keeps every start working, but QEMU reconnects and keeps its old
size, so `qemu-img convert` would still truncate. Failing all its requests would also hit a VM that opened the volume just before
the resize. Waiting 10 s and then using the cache only moves the fault to longer partitions.

**Cost.** A VM cannot start while its gateway reaches neither; under 0.2.0 it started, and its first read waited. Two fault tests
started a VM in that state. They now start it while only the storage servers are unreachable and complete the fault afterwards, so
its session still has not reached the chain. `CachedNameIsRefusedUnlessItsChainAnswers` asserted the faulty answer.

**A regression, found by a second tester.** The question to the chain queued behind the guest's reads and rate limits, so in a config
outage a healthy volume at its limit could not be opened. Plain names had always had that fault. The question now goes first and is
not charged (`LookupInAnOutageDoesNotWaitForTheRateLimits`).

**A second regression.** Refused writes use the same question, and then sent 30,000 packets a second at a limit of 20 requests.
Charging those questions was wrong too: they still went first, and a third tester got 2 reads in 8 s instead of 162. They are now free,
and at most one a second (`RefusedWritesAskTheChainWithinTheRateLimits`, `RefusedWritesLeaveTheRateLimitToReads`).

**The chain can be outdated too.** With the gateway and the chain both cut off from the config service, `volume resize` succeeded
after 1 s, and the chain confirmed the old size. The command now needs the chain, as `--read-only` does, and fails after 8 s
(`test_chain_that_missed_a_resize`). The new size is committed by then, so other gateways export it, and members accept writes beyond
the size that they know. Holding those writes at the head would close that rest. It changes the write path, and was not built.

**Open.** The failed resize above. A tail of 0.2.0 answers without its record, which has no test. A remote client without a start id, or with a reused one, cannot be told from a reconnecting VM during the handshake.

**Tests.** `test_isolated_gateway_gives_no_new_client_the_old_size`, `NewClientOfAPinnedNameWaitsForTheChain` and
`OnlyAClientWithASessionGetsAnUnconfirmedSize`.
