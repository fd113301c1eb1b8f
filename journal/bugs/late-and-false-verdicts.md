# Open: late verdicts on a hang, and verdicts on healthy servers

**Found by** the slow-server drill and the capacity simulator. All figures here are simulated.

## A hang after a pause of half of the hosts

The longest request of `HangAfterAPauseOfMostHostsIsDetectedLate` takes 842 ms, for two reasons:

| Part | Cause |
|---|---|
| 422 ms until the verdict. All 60 chains change within the next 10 ms | The pause, 2 s earlier, has raised the threshold from 40 to about 390 ms |
| About 400 ms more | The gateways pace the backlog of any stall over 150 ms. With pacing removed the longest request took 439 ms |

Pacing protects the latency of the other volumes, so it stays. Whether either part explains the 1.1 s on separate machines is not known.

**Failed attempt.** With the noise limited to one tolerance, the verdict came after 131 ms. But the pause itself then convicted four
servers, the longest request rose to 1,065 ms, and four cases of `LargeFaultTest` failed.

## Verdicts on healthy servers

| Bug | Attempt | Result |
|---|---|---|
| Slowly rising load | Excuse a lag whenever a server completes 1.5 times the median work, whatever its own usual work | No verdict, and the other tests of the config service and the capacity simulator pass. But a delayed link leaves the completed work of an open load unchanged. The leader would see the same numbers for a faulty busy server, and never drop it. Not kept |
| Random pauses | Make a lag last three timeouts unless it exceeds five times the common lag, instead of once | `RandomPausesDropHealthyServers` still has a verdict, and `LagThatIsCloseToThatOfOtherServersMustLast` fails |

A pause that is longer than the threshold cannot be told from the start of a hang, so each change here trades one kind of error for the other.

**Tests.** `sim/capacity/expected_failure_test.cc`, and `ExpectedFailureSlowlyRisingLoadCausesAVerdict` in `src/config/lag_judge_test.cc`.
