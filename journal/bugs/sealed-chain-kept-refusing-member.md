# An idle volume stayed sealed beside three full copies

**Found by** the simulator.

**How it showed.** The volume reported a lack of space and never served again until a guest used it.

**Cause.** The repair of a sealed, idle chain kept every member, also a partial one that refused each attempt for lack of space.

**Fix.** The repair drops a partial member that has just refused, if a full member and one other remain.

**Cost.** That copy has to rejoin.

**Test.** `VolumeControllerTest.IdleSealedChainResumesWithoutAPartialMemberThatHasRefused`.
