# Import refused an increment that a rebase had made a full image

**Found by** an independent tester of import and export (a model).

**How it showed.** The base was empty, or all of it had been overwritten. After `qemu-img rebase -b ''`, `volume import` still said that the file holds only changes.

**Cause.** Import recognizes a rebased increment by the clusters that QEMU has appended, and here there were none.

**Fix.** The export notes in the header's overlay extension that every allocated block of the snapshot is in the increment. Such a file is the whole disk, with or without its base.

**Options.** The file alone cannot tell: `rebase -u -b ''`, which copies nothing, leaves the same header.

**Cost.** One allocation query for each 2 GiB, until the first unchanged block. If the unchanged blocks are allocated but all zero, or 0.3.0 wrote the file,
import still refuses it. The message now names `qemu-img convert` for that case.

**Tests.** `test_rebased_increment_is_refused.py`.
