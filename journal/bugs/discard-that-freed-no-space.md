# A volume stayed at one copy although another was to give up its third

A volume with one copy may have a former replica that lacks the space to catch up. A volume with three copies on that server then gives one up. Two bugs kept that from helping.

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| The simulator, seed 9300003725 at `a6d7c6ff` | A write waited 300 s, while the status said "moving 1 of its replicas" | The other volume had a member on a draining server. The planner needed one of the two leaving members, and kept the discarded one. The discard expired and was planned again every 10 s, so its space always counted as about to be freed | The discarded member leaves first |
| The simulator, in 1 of 4,000 zones | The third copy was dropped and copied again every second. The flow model makes 30 such copies in a minute | New copies were admitted before queued rejoins, so the discarded copy took its space back | Rejoins of volumes with under two copies [start first](catch-ups-behind-moves.md) |

The seed was traced on its own commit and turned into the scripted test.

**Cost.** That volume's two remaining copies include the draining server's.

**Tests.** `src/recovery/simulation/catch_up_space_test.cc`.
