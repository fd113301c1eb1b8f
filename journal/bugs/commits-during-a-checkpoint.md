# The log in etcd exceeded its bound after a slow checkpoint

**Found by** `EtcdStoreTest.CheckpointsBoundTheSizeAndInterruptNoWatch`, once on a loaded machine and once under ThreadSanitizer.

**How it showed.** After the last commit etcd kept 8.4 to 9.1 MB, above the test's bound of twice the 4 MiB limit.

**Wrong guess.** That the test's follower took over during a stall; `016a3b7` made it passive, without a log of the failure. Twelve
copies of the ThreadSanitizer build at once then still failed 7 times, against 10 before, and the first replica still led.

**Cause.** The end of a checkpoint renewed the whole budget, although the commits since its snapshot stay in the log.

**Fix.** The leader notes the budget when it starts to read the snapshot, and charges what has been written since to the new limit.
A first version charged everything since the budget had run out, which also counts commits that the snapshot holds.

**Tests.** The same test passed 24 of 24 times under ThreadSanitizer, all at once, and is unchanged. `CountsTheCommitsDuringACheckpoint`
fails without the charge. Its first draft failed either way, because its large value of equal bytes was compressed.
