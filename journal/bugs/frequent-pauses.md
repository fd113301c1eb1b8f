# A server that paused every two seconds stayed in its chains

**Found by** an independent tester (a model), on real processes. 0.3.0 did not have it.

**How it showed.** One of six servers paused for 0.8 s of every 2 s. Only the first pause caused a verdict, and its volumes then stalled for 40% of the time. Every other server's hang took 1 s to find.
One cut of 3 s between servers had that second effect too, for minutes.

**Cause.** The [allowance for pauses](../design/brief-pauses.md) was one peak for the zone. A server's own pauses renewed it, and nothing bounded their sum. A lag of any length counted, although no allowance outlasts one of over the failure timeout.

**Fix.** The leader keeps a peak and a decaying sum for each server. Once the sum, with the current lag, exceeds 3/4 of the failure timeout and three times the zone's median, the server gets no allowance and its peak is
discarded. A lag of over the failure timeout raises no peak.

**Result,** simulated (`sparse-pauses`, 12 servers, 8 seeds): the server leaves in its second pause for good, the longest request takes 257 to 310 ms, and a drain follows after 45 s. The tester's script passed in one run.
`rare-pauses` has the same results as before with 8 seeds.

**Cost.** A host that alone pauses for over 4% of the time leaves its chains, as in 0.3.0.

**Failed attempts.** Counting only finished pauses let the whole second pause through. A limit of one whole timeout left a request of 555 ms, because the reports show only two thirds of a pause.

**Tests.** `FrequentPauseTest`, `FirstVerdictTest.LagOfOverTheFailureTimeoutIsNoPause`.
