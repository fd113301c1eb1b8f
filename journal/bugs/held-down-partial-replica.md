# A held-down server's partial replica was deleted before its replacement

**Found by** the simulator, in one of 40,000 seeds.

**How it showed.** A replica that lacked a few writes was deleted beside two full members. The new copy then found blocks damaged on
both, and three more blocks were lost than the damage had destroyed.

**Cause.** Since servers in a crash loop are replaced, a held-down server is no longer awaited once it is overdue. Its replica then
counted as one that cannot rejoin and only takes space, unless it had been dropped as a full member. The trace does not show the
hold-down; the other reasons for that deletion were ruled out, and a unit test confirms this one.

**Fix.** The replica of a held-down server stays until three members are full or the hold-down ends.

**Test.** `PartialReplicaInACrashLoopIsNotDeletedBeforeItsReplacement` in `src/recovery/planner_test.cc`.
