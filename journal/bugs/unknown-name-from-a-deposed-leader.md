# A deposed leader said that a new volume did not exist

**Found by** the simulator, in 1 of 20,000 seeds (9300008277 at `a6d7c6ff`). It was not shown on real processes.

**How it showed.** The config leader was cut off from etcd and the servers, but not from a gateway. Its successor created a clone 0.3 s
after the election. The clone's first client was told "volume does not exist", which an orchestrator takes for a deletion.

**Cause.** A leader answers lookups with authority for 1 s after the start of its last commit. Its successor waited for that second only
before it reused the name of a deleted volume. But "unknown" is an answer too, and any creation or renaming outdates it, and the list of exports.

The simulator had hidden this: its ordinary guests repeated a lookup that failed with `kNotFound`. Only the clones' clients checked it.

**Fix.** A new leader waits before it assigns any name, which removes a condition. The wait was twice the authority's duration, and is now
what a drift of 5% on both clocks needs, 1.11 s. Every simulated guest now requires that its volume is found.

**Rejected.** A gateway could accept "unknown" only for a lookup that is over 1 s old, but every mistyped name and every listing would then wait.
A commit for each unknown name is exact, but lets any client cause commits.

**Cost.** A creation, clone or renaming in the first 1.1 s of a leadership waits until then.

**Test.** `DeposedLeaderDoesNotDenyAVolumeThatItsSuccessorHasCreated` fails without the fix.
