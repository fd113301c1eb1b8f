# A parent without replicas could not be deleted

**Found by** an independent tester of the clones (a model).

**How it showed.** With all three disks of an image blank, `volume delete --force` waited for a chain that would never work. The name stayed taken, and the clones' reads of
inherited blocks were held for ever.

**Cause.** The deletion of a volume with clones only hides it, and frees its name once its members know.

**Fix.** A forced deletion removes the volume if every disk that held a replica is blank or removed. Its clones then get `EIO` for inherited blocks, and can be overwritten.

**Options.** Deleting such a hidden parent automatically was rejected: three disks that failed to mount look the same, and their return would save the clones.

**Test.** `test_lost_parent_cannot_be_deleted.py`.
