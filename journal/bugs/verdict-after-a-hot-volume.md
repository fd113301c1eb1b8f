# A server was found slow just after its load had ended

**Found by** the capacity simulator: `hot-volume` failed with two of eight seeds.

**Cause.** The work that explains a lag is averaged over 100 ms, but the observers' lag decays over seconds. When the backlog had drained, the lag was still above the tolerance, and nothing explained it.

**Fix.** An explanation holds for 2 s more, as long as the lag is no higher than it was then. A hang exceeds that within four tolerances. All of 16 seeds pass.

**Test.** `FirstVerdictTest.LoadExplainsTheDecayOfItsLagButNoRise`.
