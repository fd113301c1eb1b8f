# A server that reached only the config service kept its volumes at two copies

**Found by** the simulator, once it required healing while a partial partition lasts.

**How it showed.** After four evictions the server counted as healthy. Its replicas tried to rejoin for ever, nothing replaced them, and
`status` named no cause.

**Cause.** Two reports within four failure timeouts confirm a failed link. The retries of a rejoin back off beyond that, so the
penalty stopped short of a drain.

**Fix.** A failed join evicts a server without that confirmation if its penalty exceeds that of one eviction.

**Cost.** Such a server is also held down for a join that fails by chance.

**Test.** `HealingCheckTest` with `kPartialPartition`, in `sim/campaign/healing_check_test.cc`.
