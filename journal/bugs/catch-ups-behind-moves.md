# Catch-ups of a few blocks waited minutes for moves

**Found by** `recovery_heal_times --seed 3`, in which a cut of 90 s took 10.5 minutes to heal.

**Cause.** Six servers of that zone start just over 95% full, so their replicas move, with the urgency of a volume that has one copy. Each move of 8 to 47 GiB
took the whole inbound budget of a returning server, and 448 catch-ups waited behind them. The deadline does not count moves.

Reading the code found two more inversions. A running copy took every released part of a budget before more urgent copies were examined. And new third copies
could use up the window of chain changes before a volume with one copy had rejoined.

**Fix.** Copies have ranks: first copy, second copy, catch-up of a third, move for space, new third copy, other moves, scrub. A copy is raised to its preferred rate
ahead of the queue only if nothing of a higher rank waits. Rejoins of volumes with under two copies start before any new copy. That seed now heals in 11 s, and its restart in 16 s.

The program also counted the moves, whose volumes keep three copies, in "Three copies after". It no longer does.

**Cost.** Moves for space now wait for second copies and catch-ups, so writes to new blocks of a full server can wait longer after an outage.

**Option that lost.** Ranking by size instead of kind: where all volumes are small, the replacement of a lost rack would pass every move.

**Tests.** `src/recovery/simulation/copy_order_test.cc`.
