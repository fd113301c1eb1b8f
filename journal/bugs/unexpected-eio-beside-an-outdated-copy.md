# A simulated read got an `EIO` that the damage check did not allow

**Found by** the simulator, in seed 11109275 at `f965271`, one of 70,000. Open.

**How it showed.** The seed damages 70% of the blocks, cuts the power and erases one member's disk. Block 3, of version 16, was then
unreadable on both other members, and its read failed.

**Probable cause.** A former member had left the chain at index 3 and had a pending delete order, so it could not hold version 16.
`find_lost_blocks` compares no versions, and would count its older block as an intact copy. That is from the trace and the code;
no changed check has confirmed it, and there is no scripted test.
