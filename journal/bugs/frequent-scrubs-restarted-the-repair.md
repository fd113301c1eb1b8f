# Frequent scrubs kept lost blocks unreported, and a former replica undeleted

**Found by** the simulator: seed 54013729 on commit `5cc33bac`.

**How it showed.** With `recovery.scrub_interval` at 1 s, a volume with lost blocks stayed degraded for 300 s and did not report them. In a scripted test, a drain never ended.

**Cause.** Blocks count as lost, and a retained replica is deleted, only after the members have asked that replica for them. Each scrub began by forgetting who had been asked.
If the repairs took longer than the interval, they never finished. The default of 14 days is far from that, but a short interval is the only way to start a scrub.

**Fix.** A periodic scrub keeps that list while the volume has a retained replica. New damage still clears it, and so does the scrub that precedes the deletion of a former copy.

| Option | Why not |
|---|---|
| Postpone the scrub while a repair is due | A repair at the reserve never ends, so that member would never be scrubbed |
| Forget only the members | The scrub would still invalidate the repair in progress, which is what happened in the seed |

**Cost.** Meanwhile a periodic scrub does not make a member ask every holder again. It still asks the next member, and the leader still repeats the repair from a full member that does not report the same damage.

**Test.** `DamageReportTest.FrequentScrubsDoNotKeepADrainFromEnding`.
