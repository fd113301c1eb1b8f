# Two copies stayed in one rack for ten minutes after a volume had grown

**Found by** one failure of `test_only_a_volume_that_outgrows_every_server_gets_enospc` under load. The flow model of that zone showed the same symptom in 11 of 240 runs
once the volume grew in bursts. The failed test left no trace that proves it had this cause.

**Cause.** In each burst, the volume's neighbors moved off its servers, also into a rack that had another of their copies. In each pause they moved back, to restore their spread.
Only those second moves count against the limit of three, so the last one had to wait ten minutes.

**Fix.** Each move off a full server allows one further move. The 240 runs then all ended spread.

**Cost.** A volume that grows in bursts causes as many moves back as away.

**Test.** `CopiesSeparateSoonAfterAVolumeHasGrownInBursts` in `src/recovery/simulation/spread_test.cc`.
