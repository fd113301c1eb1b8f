# A leader gave answers from a lost store as current

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** Before the rebuild, `volume list` and `credential list` printed `[]` with exit status 0, and a live volume "did not exist".

**Cause.** Only changes and gateways were refused.

**Fix.** Reads from a store that is marked as rolled back are stale, or refused.
The status and the load are exempt. So was the list of servers, until the next tester (a model) saw a lost mode in it.

**Cost.** `export` and `qemu-args` fail until the rebuild.

**Open.** A restored store counts as current until a server reveals the rollback. The first version also marked an unchecked store, but then a plain
restart with half of the servers down left every read stale.

**Test.** `test_answers_of_rolled_back_store.py`.

`dev up` waited for its servers through that refused listing, so it failed after a loss of etcd, as an independent tester
(a model) found. It now reads them from the status.
