# Live hosts that lacked processor time were declared unreachable

**Found by** the capacity simulator, with other seeds of `StarvationTest`.

**How it showed.** Of the seeds 1 to 40, six failed at least one of its five cases. A starved host timed out and left its chains, or a throttled disk on such a host was not found.

| Cause | Fix | Test |
|---|---|---|
| The path from one host to the leader was delayed for 1 to 3 s, before the zone had measured an overload, or just when others were cut off | After 0.6 s without a reply a server already sends its heartbeats to the followers. They now tell the leader, which waits up to four timeouts for such a server | `LateHeartbeatTest.ServerThatAFollowerHearsTimesOutAfterFourTimeouts` |
| A host paused for almost a second in the 3 s that gateways need to measure an overload | Its own late heartbeats add up to one timeout, outside a mass outage | `LateHeartbeatTest.ServerWithLateHeartbeatsGetsUpToOneMoreTimeout` |
| A delayed heartbeat from before a cut ended the verdict, so chains chose a server that was still cut off, and it timed out again 5 s later | The leader compares the heartbeat's clock with that of the verdict | `LateHeartbeatTest.HeartbeatFromBeforeATimeoutDoesNotEndIt` |
| For a timeout after a mass outage, every further silent server counted as its spreading. The verdict by polls did not wait for starved hosts at all | Starved hosts alone are never a mass outage, and both verdicts wait for them | Only the seeds |
| Late heartbeats excused every lag for 48 s, also that of a bad disk | A heartbeat reports the age of an unfinished sync. Its median tells the disk from the host | `FirstVerdictTest.StarvationExplainsNoLagOfADisk` |

**Result.** 39 of those 40 seeds pass all five cases.

**What remains.** In seed 6 a host is silent for 1.1 s from the first moment of its starvation, in a zone that has been quiet. Nothing tells that from a hang. Counting the timeout from when the next
heartbeat was due would cover it, and would delay every verdict in a lightly loaded zone by a quarter, so it was not built.

With a hung disk, 5 of the 40 seeds still have a request of 10 to 19 s. In the three that were read, the verdict came after about 4 s. Three seeds had that before, and the cause was not traced.

**Cost.** A server that loses only its link to the leader is unreachable after 4 s instead of 1 s. The leader yields for its stalls as early as before.
