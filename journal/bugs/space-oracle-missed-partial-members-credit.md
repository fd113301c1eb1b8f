# The space oracle counted a partial member's credit as free

**Found by** the simulator: seed 41017606 on commit `f81a96cb`. The check was wrong, and the product is unchanged.

**How it showed.** After the faults a write waited for 300 s, and the oracle added no server, because it saw room for that write.

**Cause.** The temporary member's server stored 94 of 100 blocks, one below the reserve. An idle partial member of another volume held that block as its standing credit.
Its next write may store a block that it has yet to copy, so that credit counts against the reserve (I6). The oracle deducted such a block only for temporary members.

**Why the product stays.** A member cannot take back credit that its head may be spending. Without standing credit, the first write after each idle second would wait for a round trip. The stall begins one write earlier than it would otherwise, and `catena status` asks for a server.

**Fix.** The oracle also deducts one block for each partial member that stores fewer blocks than its volume has. The seed then passes with the same product.

**Test.** `SpaceReserveTest.IdlePartialMemberHoldsOneBlockAboveTheReserve`: writes succeed until exactly one block is left, and the partial member can still write.
