# A leader gave answers from a lost store as current

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** Before the rebuild, `volume list` and `credential list` printed `[]` with exit status 0, and a live volume "did not exist".

**Cause.** Only changes and gateways were refused.

**Fix.** Reads now need the same evidence as gateways: a commit that does not mark the store as rolled back. Without it they are marked as stale, or refused.
The status and the list of servers are exempt, because they show what the rebuild waits for.

**Cost.** After a restart of all config replicas, reads are stale until a majority of the servers has reported. `export` and `qemu-args` fail until then, and until a rebuild.

**Test.** `test_answers_of_rolled_back_store.py`.
