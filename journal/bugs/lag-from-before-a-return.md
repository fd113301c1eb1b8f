# A returning server was convicted for its outage

**Found by** the simulator. `StarvationTest.HealOfAMassCutEnds` failed in this way with 2 of 28 other seeds.

**How it showed.** 127 ms after a cut had ended, a server that had been cut off was found slow, with a lag of 0.9 s.

**Cause.** The leader ignored the reports that arrived before a server's return. A later one could still measure a probe that was sent during the outage.

**Fix.** A lag counts only up to the time since the server's return.

**Cost.** A server that is slow from its return on is found up to one tolerance later.

**Not fixed.** A data connection that stays in backoff for longer than the tolerance still counts as a lag.

**Test.** `FirstVerdictTest.LagFromBeforeAReturnIsNoEvidence`.
