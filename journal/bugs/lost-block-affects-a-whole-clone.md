# One lost block, or a lost parent, affected a whole clone

**Found by** independent testers of the clones and of the leads (models).

**How it showed.** A lost block in a clone's own snapshot stopped its flattening, although the guest had overwritten it. One in a parent that is itself a clone made the
flattening write zeroes over all holes. A fully rewritten clone could be neither exported nor flattened once its parent was lost.

**Cause.** A member refused a query for changes if any layer had damage anywhere in the range, and the gateway then reported the whole range as allocated. The
parent was asked about the whole range, also where the clone had written all of it.

**Fix.** The answer ends before the first block whose newest version is lost, and only a query that starts there fails. The gateway then reports only that run as allocated.
It asks the parent only from the first to the last inherited block, and if that fails, answers for the part before.

**What remains.** A lost block of the live clone still stops the flattening, and `status` gives its offset. It may never have been written, and a repair after the
detachment would then make it read as zero instead of as the parent's data.

**Tests.** `test_lost_block_of_clone_stops_flattening.py`, `test_flattening_allocates_holes_of_damaged_parent.py`, `test_rewritten_clone_needs_its_lost_parent.py`.
