# A preserved replica stopped the rebalancing of the whole zone

**Found by** code review, while a simulator seed with a preserved replica was being read.

**How it showed.** In a scripted test, a server that was added beside a volume with a preserved replica received no replica in 20 minutes.

**Cause.** Rebalancing waits until no volume needs recovery. A volume with three copies and a preserved replica counted as needing it, until the operator decided.

**Fix.** Rebalancing ignores the volumes that only await that decision, as the heal deadline does. Such a volume is itself not moved.

**Test.** `PreservedReplicaTest.OtherVolumesAreStillRebalanced`.
