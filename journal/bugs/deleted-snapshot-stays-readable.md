# A reader kept reading a deleted snapshot that had a clone

**Found by** an independent tester of the clones (a model).

**How it showed.** After `snapshot delete` or `volume delete --force`, a connected reader of `VOLUME@NAME` went on for as long as any clone existed.

**Cause.** The deletion only hides such a snapshot, and a reader's requests were the same as those for a clone's parent.

**Fix.** A read's reply says whether its snapshot is hidden. The gateway fails the read unless it is for a parent, and does the same for a hidden volume. A flag in the request would have
needed a new format, while older gateways ignore one in the reply.

**Cost.** None. A member that serves a snapshot of a hidden volume sets the flag too, for a gateway that is cut off from the config service.

**Test.** `test_deleted_snapshot_stays_readable.py`.
