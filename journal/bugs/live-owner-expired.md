# A running machine lost its volume to a second start

**Found by** an independent tester of the gateway (a model), on real processes.

**How it showed.** The head's host was cut off for 40 s while a write was held, and the second start owned the volume afterwards.
In another run, a pause of 3 s sufficed after an earlier hold.

**Cause.** HELD appended no record, so an isolated head kept answering, and counted its own isolation. The gateway sent the
silence of an earlier hold with the next one.

**Fix.** The head commits a barrier for each second of silence, which the reply waits for. The gateway sends a silence only within
its hold. After 5 s without a waiting client, the head asks the owner for 2 s more.

**Cost.** One small record a second for a volume whose owner is silent while a client waits.

**Tests.** `OwnershipTest.HeadCountsTheOwnersSilenceOnlyWhileItsChainCommits`,
`OwnershipTest.OwnerIsAskedAgainAfterAPauseOfTheWait`, `ClientTableTest.SilenceOfTheOwnerCountsOnlyWithinOneHold`. The
reproductions on real processes passed with the fix, and were too slow to keep.
