# A volume kept one copy although another could have given one up

**Found by** `EveryVolumeHasTwoCopiesAfterAllServersHaveReturned`, after an unrelated change had shifted its random numbers. With the seeds
1 to 300 instead of its own, it failed 12 times at 96% full, once at 99%, and never at 94%.

**Cause.** A replica rejoined as the second member while its server had space for its one missing block, and other blocks then took that
space. The leader frees space for a catch-up by the bytes that it needs beyond the server's inbound ones. A member's bytes are inbound
already, so it needed none, and its server was not examined.

**Fix.** That server is examined in any case. Its projected usage includes the inbound bytes.

**Test.** `VolumeGivesACopyUpForASecondMemberThatHasLostItsSpace`.
