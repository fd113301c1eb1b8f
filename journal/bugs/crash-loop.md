# Servers in a crash loop were never replaced

**Found by** an independent tester of healing (a model).

**How it showed.** Two members restarted every 2 s. The volume kept one copy for the whole minute, and its deadline kept
moving.

**Cause.** Each registration restarted the server's hold-down, while its penalty kept it out of every chain.

**Fix.** The scheduler times an outage, which starts when the server becomes unreachable and ends only when it may join
chains again. A server that is merely slow starts none: the automatic drain has its own limits against a copy storm.

**The first version lost data.** Two of the 3,000 simulator seeds failed at once. A replica that is reachable but no
longer awaited counted as superseded, and was deleted before its replacement had been copied. That copy then found a
block damaged on both members. A former full copy on a held-down server now stays until three members are full.

**The second version missed a server that crashes in each catch-up,** as a tester showed: it may join, so its outage
ended. An outage that starts within a minute of the last one now adds to it (`test_drain_and_deadline.py`).

**Tests.** `test_crash_loop.py`, and `FormerCopyInACrashLoopIsReplacedButNotYetDeleted`.
