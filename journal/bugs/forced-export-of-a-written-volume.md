# Replacing a backup accepted a volume that was being written

**Found by** a review of the docs (a model).

**How it showed.** `volume export --force` of a running machine's volume printed a warning, exited with 0, and replaced the previous image by a mix of old and new blocks.

**Cause.** One option both replaced `FILE` and waived all checks for an attached volume.

**Fix.** Every export is compared, and fails if the volume was written. `--force` only admits a client that does not write. A second option for an
inconsistent image was rejected: such an image has no use beside snapshots.

**Cost.** A script that exported running machines with `--force` now fails, and must export a snapshot.

**Test.** `test_forced_export_of_written_volume_keeps_the_previous_image`.
