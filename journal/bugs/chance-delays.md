# Chance delays dropped healthy servers

**Found by** the simulator: seeds 530939, 1377543 and 1385122 at `c71fb81`. A private build that runs only the overload
phase, with deep queues and frequent network delays, showed it in 5 of 6,000 seeds.

**How it showed.** A server that was no slower than the others got a slow verdict, and its chains had two copies.

| Cause | Fix |
|---|---|
| The tolerance ends at half the failure timeout, so in a slow zone usual delays exceeded it | A lag must then last for three timeouts, as without a measured tolerance |
| One delay at each of two observers sufficed, also if they had ended and never overlapped | An isolated delay that has ended counts as at most half the tolerance, which is reported at once |
| A lag just above the tolerance sufficed, although most servers had just had nearly the same | It must last, unless it exceeds the tolerance by that common lag |
| When the tolerance fell, delays that had been tolerated became evidence | Observers scale their lags down with it, and the leader discounts the reports of those that do not know yet |

With these fixes, that build passes 24,000 seeds.

A first version limited every finished delay. An idle zone would then never have found a slow disk, because the lag
would not have lasted.

**Cost.** In a noisy zone, a hang needs up to twice the tolerance. In a zone whose requests usually take over a sixth of
the failure timeout, a gray fault takes three timeouts longer to find, and a hang is found by its heartbeats. Observers
of 0.2.0 behave as before.

**Tests.** `FirstVerdictTest` and `PeerMonitorTest`.

## Remaining

A pause beyond the tolerance cannot be told from the start of a hang, which must be found within 100 ms
(`ExpectedFailureTest.RandomPausesDropHealthyServers`). A server whose load has risen slowly can be told from a faulty
one only by taking the load away, so it leaves its chains once in 5 minutes
(`ExpectedFailureSlowlyRisingLoadCausesAVerdict`).
