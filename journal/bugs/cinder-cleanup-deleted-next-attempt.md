# The cleanup of a failed creation deleted an available volume

**Found by** an independent tester of OpenStack and NVMe (a model), with real Cinder services.

**How it showed.** After a config outage, 3 of 9 volumes that Cinder listed as available did not exist.

**Cause.** Cinder starts the next attempt before it asks the driver to delete the failed one's volume, and that attempt adopts the
volume.

**Fix.** Such a deletion, which has no host, waits in a thread until Cinder's database shows that all attempts have failed. The
request id also covers the size and the source. The deletion of a clone that was never created also deletes the snapshot that a
crash may have left for it.

**Options.** A lock cannot stop a deletion that the API has accepted. Deleting when the volume became available without our
provider id would also delete one whose state an operator had reset.

**Cost.** An empty volume stays if another backend gets the volume, or `cinder-volume` exits meanwhile.

**Tests.** `test_rescheduled_volume_is_deleted.py`, `test_stalled_creation_is_deleted.py`, `test_abandoned_creation.py`.
