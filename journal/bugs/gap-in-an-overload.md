# An overload was taken for a mass outage

**Found by** the simulator. `OverloadNamesNobody` failed after an unrelated change had altered its random sequence, and then with 9 of 200 seeds.

**How it showed.** 1.7 s after all servers had become overloaded, one verdict named 10 to 16 of the 18. Their polls had been unanswered for 390 to 600 ms.

**Cause.** The verdict relied on a gap in the answers: in an overload, late ones keep arriving. But event loops that are overloaded from the same moment grow their iterations together, and
answer together. The allowance for late heartbeats did not cover that, because a server reports a delay only in its next heartbeat, and each iteration is longer than the last.

**Fix.** No verdict by polls if most of the silent servers had answered a poll late within the failure timeout before. None of the 200 seeds fails then.

**Cost.** A real outage of servers that were late in the second before is found by their heartbeats, after 1 s instead of 0.25 s.

**Wrong guess.** A first scripted test paused all servers three times, and passed without the fix. We did not trace why. A third of the servers, paused for 170 and then 600 ms, shows the fault.

**Not fixed.** An overload that silences servers for the whole failure timeout still counts as their failure.

**Test.** `OutageVerdictTest.GrowingPausesNameNobody`.
