# Import refused an increment that a rebase had made a full image

**Found by** an independent tester of import and export (a model).

**How it showed.** The base was empty, or all of it had been overwritten. After `qemu-img rebase -b ''`, `volume import` still said that the file holds only changes.

**Cause.** Import recognizes a rebased increment by the clusters that QEMU has appended, and here there were none.

**Fix.** The export notes in the header's overlay extension that every allocated block of the snapshot is in the increment. Such a file is the whole disk, with or without its base.

**Options.** The file alone cannot tell: `rebase -u -b ''`, which copies nothing, leaves the same header.

**Written zeroes** are allocated, but a rebase copies none, so the first fix missed them. The export now reads the unchanged blocks until it finds data, which is usually in the first one.

**Cost.** One allocation query for each 2 GiB until then, and the reads. They stop after 1 GiB of zeroes, or a disk that was filled with zeroes would be read whole each night.

**What remains.** Import refuses such a file beyond that limit, or if 0.3.0 wrote it. For the latter no fix exists: the file equals one from `rebase -u`, whose import would give wrong data. The message names `qemu-img convert`.

**Tests.** `test_rebased_increment_is_refused.py`.
