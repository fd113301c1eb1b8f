# A mass cut in a starved zone was found late, and in several verdicts

**Found by** [the full zone](../reports/full-zone-of-0.4.0.md): the exclusion came 2.7 s after the cut, against 1.2 s with 0.3.0, and closed after 12.4 s.

**Reproduced** in the capacity simulator once the *healthy* hosts' paths were made as slow as that zone's relay (`--path-delay-ms 10`). Its logs were not kept, so that these
causes were also the full zone's is an inference.

| Cause | Fix | Test |
|---|---|---|
| The timeout grows by four times the heartbeats' median peak delay, to over 2 s. That protects single servers, but delayed a verdict on a third of the zone too | A mass outage needs only the configured timeout, unless such silences keep ending by themselves | `NoisyZoneTest.OneVerdictNamesAMassCutWithoutTheAllowanceForLateHeartbeats` |
| A heartbeat or relay that was sent before the cut and arrived after it kept its server out of the verdict. It then had 4 s more as a starved host. Meanwhile it was a participant, so the closure waited for its report, and its own verdict ended the exclusion | Silence counts from the sending, by the server's clock. Followers relay that clock | `LateHeartbeatTest.HeartbeatFromBeforeAMassOutageDoesNotOmitItsServer` |
| A noisy zone always has two racks with a silence, so the leader polled the zone without end and never reached a verdict. Late answers postponed it, and each was polled again | Polls start only for a silence near the one that the verdict needs, and not at the maximum tolerance | `NoisyZoneTest.PollsAddFewHeartbeats` |
| A server took each poll and command as a sign that the leader hears it. So in a storm it never turned to the followers, whose relay is what keeps it from a verdict | Only the reply to a heartbeat counts | `LateHeartbeatTest.PollsDoNotKeepAnUnheardServerFromTheFollowers` |

## Measured

Simulated, 16 seeds each: `catena_capacity_sim mass-cut --servers 180 --servers-per-gateway 18 --volumes-per-server 10 --rate 20 --starved-share 0.25 --baseline-seconds 10 --fault-seconds 7 --heal-seconds 1`.

| Before; after | Default delays | `--path-delay-ms 10 --starved-path-delay-ms 20` |
|---|---|---|
| Half of the cut servers are named: median, s | 1.38; 1.19 | 2.30; 1.19 |
| All are named: worst run, s | 5.6; 1.19 | Not in 7 s; 1.19 |
| Runs with several verdicts | 4; 0 | 9; 0 |
| Live servers named from the cut on, in all runs | 1; 0 | 21; 15 |
| Median latency of the requests of the cut's first second, ms | 867; 696 | 2,582; 1,342 |

The simulated heartbeats have one phase, so a real zone's time will vary between 1.1 and 1.4 s. The p99 of that second belongs to the volumes without a reachable copy, hence the median.
Without a fault, 180 servers sent 39,700 heartbeats in 19 s before and 15,300 after, of which 13,700 are periodic. The polls may be why the full zone's leader was 90% busy.

**Cost.** None in a quiet zone: `catena_storm_sim --servers 45 --fault 2` has the same resume p99 with three seeds (0.26, 0.28, 0.28 s). A follower of an earlier version relays no clock, and is ignored.

## Wrong guesses

- The suspects were the allowances for starved hosts. With them switched off, the median of eight runs fell only from 2.16 to 2.14 s. The two versions probably differed mostly by the noise at the moment of their cuts.
- The first version named four times as many live servers, all after the verdict: servers that had just failed counted towards a mass outage, so each verdict prepared the next. Now a server loses its allowance
  for overload only if it has not been heard since the verdict on the mass outage. The rest of those false verdicts showed the fourth cause.

**Not examined.** The simulated zones are too small for an exclusion, so the closure's time was not measured. It can stay open for 9 s by design while the survivors change chains.
