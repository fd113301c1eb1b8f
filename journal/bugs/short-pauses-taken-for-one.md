# A server with many short pauses returned untested

**Found by** the simulator: `GrayFaultTest` with `short-pauses` failed once an unrelated message had grown by 3 bytes, and then with 2 of 32 seeds.

**Cause.** For half a second after a verdict nobody tests the server, and a lag below 3/4 of the threshold ends its slowness, because one pause may have caused it. But a sum of short delays that has just reached the threshold
decays that far once the server gets no requests. It rejoined, and the work of its own catch-up then explained its lag for the rest of the fault.

**Fix.** That half second applies only if the lag has risen to 1.5 tolerances, as it does while one pause lasts.

**Cost.** A server is tested after a pause of 40 to 70 ms. The scenario of `RarePauseTest` has exactly one verdict with each of 32 seeds.

**Still open.** 1 of 48 seeds fails as before. The lag of two observers did rise to 140 ms and then fell at once, and the hold-down ended before the tests had added up.
Keeping a tested server out for a lower lag was not tried, because it [once kept healthy ones out for good](../design/failure-detection.md#wrong-guesses). A catch-up still explains a lag.

**Test.** `FirstVerdictTest.LagThatDoesNotRiseAfterItsVerdictIsNoPause`.
