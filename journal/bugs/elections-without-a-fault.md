# Starved config hosts caused elections

**Found by** the full zone, which had two or three elections under load in each run. Its logs were not kept, so these causes come from code review, and were then reproduced.

| Cause | Fix | Shown by |
|---|---|---|
| A follower counted its own pause as a silence of the leader. If etcd had stalled too, as when its leader is on that host, the follower's campaign could beat the pending commit | The timeout counts only the time in which the follower runs | Real processes: a follower and etcd stopped for 1.3 s. Elections in 4 of 6 rounds before, and in none after |
| The timeout of 0.8 s was fixed, however late the leader had been before | It is twice the leader's recent silences, up to 2 s | The leader stopped for 0.45, 0.6 and 0.9 s in turn: 6 of 6 before, and none after |
| The large probes made a leader yield whose links were merely delayed | A probe counts as lost only if a small reply has arrived since the previous one | `LateHeartbeatTest.LeaderWhoseAnswersAreAllDelayedDoesNotYield` |
| The leader yielded for any unheard server with a stall, and in a starved zone every server has one | It yields only if a stalled volume of that server has no full member that it hears, or is blocked | `UnheardServerTest` |

The first two rows judge times, so the project has only `LeaderTimeoutTest` for them.

**Cost.** If a leader that was late in the last minute is cut off or hangs, its successor comes up to 1.2 s later. A crash closes its connections, and is found as before.
A stalled chain now drops one member that only the leader does not hear, where a new leader would have kept it.

**Not fixed.** A first silence of over 0.8 s still causes an election.
