# Credit for overwrites was spent on new blocks

**Found by** an independent tester of the core (a model).

**How it showed.** On full servers, 22 volumes overwrote blocks, one trimmed 4 KiB, and all 22 then wrote new blocks. Live data
reached 681 blocks over the capacity, and a 256 KiB overwrite never got a reply.

**Cause.** A full server grants credit from the share that only overwrites may use. The heads kept that credit when the trim
made new blocks admissible again.

**Fix.** A head that has seen a full member starts a new credit round before its next write once none is full. Having the
server refuse new blocks until such credit is gone would have been simpler, but gives ENOSPC beside free space.

**Cost.** The volume's writes pause for about two round trips each time that a member stops being full.

**Test.** `test_credit_for_overwrites_allocates_no_block` in `test_space_credit.py`.
