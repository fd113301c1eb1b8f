# A leader gave answers from a lost store as current

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** Before the rebuild, `volume list` and `credential list` printed `[]` with exit status 0, and a live volume "did not exist".

**Cause.** Only changes and gateways were refused.

**Fix.** Reads from a store that is marked as rolled back are stale, or refused.
The status and the load are exempt. So was the list of servers, until the next tester (a model) saw a lost mode in it.

**Cost.** `export` and `qemu-args` fail until the rebuild.

**While every server is down,** nothing revealed the rollback, and the listings counted as current. Marking every unchecked store had failed: a plain
restart with half of the servers down left every read stale. Two narrower rules now apply:

- Each config replica keeps the highest revision that it has seen in its own directory, written at most once a second. The leader treats it like the one in a running replica's memory.
- A store that lists servers gives no current read until one of them, or a replica that has kept running, has checked it. That covers config hosts that were restored as a whole.

A rebuild without any server then had nobody to wait for, so it now needs `--force`. After a power loss, reads are stale until the first server registers.

If the config hosts have lost all their directories too, the zone cannot be told from a new one. It then waits for a [bootstrap](../design/bootstrap.md).

**Test.** `test_answers_of_rolled_back_store.py`.

`dev up` waited for its servers through that refused listing, so it failed after a loss of etcd, as an independent tester
(a model) found. It now reads them from the status.
