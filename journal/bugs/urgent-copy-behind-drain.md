# A volume with one copy waited for a whole drain

**Found by** an independent tester of healing (a model).

**How it showed.** Its second copy took 125 s instead of 8 s.

**Cause.** A new copy was not admitted while its destination had a backlog, however little urgent that was. And a
running copy was suspended only for the zone's or a server's budget, not a rack's.

**Fix.** Only copies that are at least as urgent make a destination busy. Preemption asks the ledger whether the two
routes share an exhausted budget, which covers every kind. The same code never preempted for a copy that had failed
once; it now does if the volume has one copy.

**Tests.** `test_urgent_copy_behind_drain.py`. The case after a failure has none.
