# An export held half of a resized volume

**Found by** an independent tester of fencing (a model).

**How it showed.** Through a gateway that was cut off from the config service, the export of a volume that had grown
exited 0 with the old size.

**Cause.** qemu-img copies the size that the gateway exports, and nothing compared it with the config service's.

**Fix.** The export fails if the gateway's size is below the volume's. Comparing the image does not find this, because
it reads through the same gateway.

**Tests.** `test_export_contains_whole_resized_volume`.
