# A server that reached only the config service kept its volumes at two copies

**Found by** the simulator, once it required healing while a partial partition lasts.

**How it showed.** After four evictions the server counted as healthy. Its replicas tried to rejoin for ever, nothing replaced them, and
`status` named no cause.

**Cause.** Two reports within four failure timeouts confirm a failed link. The retries of a rejoin back off beyond that, so the
penalty stopped short of a drain.

**Fix.** A failed join evicts a server without that confirmation if its penalty exceeds that of one eviction.

**Test.** `HealingCheckTest` with `kPartialPartition`, in `sim/campaign/healing_check_test.cc`.

## The fix evicted a server for one failed join

**Found by** code review, and shown in the simulator.

**How it showed.** A server that had restarted three times was evicted, and its penalty raised towards a drain, when one join timed out.

**Cause.** The penalty stood for earlier failed joins, but restarts and slowness raise it too.

**Fix.** The server must also have been the suspect of another failed join, over three failure timeouts earlier, with no gap of three
minutes since. The joins of many volumes that fail in one brief fault therefore count once.

**Test.** `ScenarioTest.FirstFailedJoinDoesNotEvictAServerThatHasRestarted`.

## A server with one eviction or none was never replaced

**Found by** the simulator, in 3 of 2,500 seeds, and in seed 5002137.

**Cause.** The fix needed a penalty above that of one eviction. A second eviction usually came from the rejoins in the first seconds, which the
leader [now refuses](rejoin-of-an-avoided-server.md). A server whose links fail while it is in no chain never had such a penalty.

**Fix.** Joins that fail for over 15 s evict the server whatever its penalty, unless a change with it as a member has completed meanwhile.
Counting failures instead would evict a server under overload, when some of its many joins time out.

**Test.** `ScenarioTest.ServerWithoutAPenaltyIsReplacedIfEveryJoinFails`, which fails without the fix.
