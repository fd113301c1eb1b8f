# Import refused an increment that a rebase had made a full image

**Found by** an independent tester of import and export (a model).

**How it showed.** The base was empty, or all of it had been overwritten. After `qemu-img rebase -b ''`, `volume import` still said that the file holds only changes.

**Cause.** Import recognizes a rebased increment by the clusters that QEMU has appended, and here there were none.

**Fix.** The export notes in the header's overlay extension that every allocated block of the snapshot is in the increment. Such a file is the whole disk, with or without its base.

**Options.** The file alone cannot tell: `rebase -u -b ''`, which copies nothing, leaves the same header.

**Cost.** One allocation query for each 2 GiB, until the first unchanged block.

**What remains.** Import still refuses the file if its unchanged blocks are allocated but all zero, or if 0.3.0 wrote it. The message names `qemu-img convert` for that case.
For a file of 0.3.0 no fix exists: it equals one from `rebase -u`, whose import would give wrong data.

**A fix for the zeroes was undone.** The export read the unchanged blocks until it found data. An independent tester (a model) showed that one lost block, which the base still held, then failed every increment.
Ignoring that error would not suffice, because the read of a block that only an unreachable former copy may have waits without a limit. A backup that stops is worse than a refusal with a workaround.

**Tests.** `test_rebased_increment_is_refused.py`, with the zeroes and the file of 0.3.0 as expected failures, and `test_increment_fails_on_unchanged_lost_block.py`.
