# A volume with over 32 lost ranges never got its third copy

**Found by** an independent tester of the core (a model).

**How it showed.** With 60 blocks lost on every member, a new copy stopped at the first of them, and no grant followed.

**Cause.** Each member had joined its damage into other 32 intervals. The leader took the difference for blocks that one member
could still supply to the other, and a copy waits for such a repair.

**Fix.** Of a list at its limit, only the first block of each interval counts as certainly damaged. A finished scrub or repair
rebuilds the list from the blocks that it found damaged, so that this holds.

**Cost.** None known.

**Test.** `MembersThatJoinTheSameDamageDifferentlyStopAskingEachOther` in `src/recovery/planner_test.cc`.
