# A new connection got the size from before a resize

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** In 5 of 20 opens just after a restart of the config leader.

**Cause.** Without an answer from the leader in 200 ms, the gateway used its cache.

**Fix.** It then asks the chain, which sends its record of the volume.

**Cost.** If the chain does not answer either, the cache applies 200 ms later, and may still be outdated.

**Test.** `tests/system/ownership/test_size_after_resize.py`.
