# A new gateway took the snapshots of 0.3.0's servers for deleted

**Found by** an independent tester (a model), in a random run with mixed versions. It was never released.

**How it showed.** Between the upgrade of a gateway and that of the servers, reads of a snapshot got `EIO`, so backups failed. Volumes and clones read normally.

**Cause.** The flag for a [hidden snapshot](deleted-snapshot-stays-readable.md) took the byte of `ReadReply` that this version had stopped using. Release 0.3.0 still marks congestion there
whenever a volume sends small requests. The rolling upgrade tests did not show it.

**Fix.** The flag is a bit of the last byte, which both releases send as 0 and never read. The other fields of the read, write and progress messages were compared with 0.3.0's, and none reuses a byte.

**Test.** `test_snapshot_read_from_previous_release.py`.
