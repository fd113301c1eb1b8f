# A forked child that changed its name fenced its parent

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** After `prctl(PR_SET_NAME)`, the child's first write made the parent's fail.

**Cause.** The name told whether the parent still ran the same program.

**Fix.** An equal start address of the stack proves that too.

**What remains.** The kernel shows that address only to a gateway that may trace the process.

**Test.** `tests/system/ownership/test_connections_of_one_process.py`.
