# Open: the repair of a block that a guest waits for has no grant

**Found by** code review. The simulator exempts such a repair from I6.

**Why it stays.** Only the config leader gives grants. A read that waited for one would stall a healthy chain in a config
outage, against I7, and whenever recovery is paused. The traffic is one block from each holder, for each attempt of a guest to
read a damaged block.

**Test.** `RepairForAGuestStillBypassesTheRecoveryBudget` in `sim/cluster/repair_test.cc` asserts that it still occurs.
