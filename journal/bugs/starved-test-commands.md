# Commands of parallel tests got a follower's answer

**How it showed.** About one full test run in three failed in a test that had no fault of the config service: a read exited with 3 and the answer of a
follower, with no election in any log. Once two tests failed so in the same second. Emulated guests timed out at their boot.

**Likely cause.** With `sched_autogroup_enabled`, Linux divides the processors among sessions. Every node calls `setsid`, so several hundred nodes each had
the share that all test workers, commands, guests and unit tests had together. A command accepts a stale answer after 1.5 s, and can be starved for that long.
The starvation itself was not measured.

**Fix.** Each worker starts its own session. No limit or assertion changed.

**Rejected.** Repeating stale reads in the harness would hide a leader that is really absent.
