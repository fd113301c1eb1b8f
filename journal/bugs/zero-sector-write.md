# A write of 512 zero bytes freed its block

**Found by** an independent tester of the store (a model).

**Symptom.** A guest preallocated blocks with `NO_HOLE` and wrote one sector of zeroes. The block became a hole, and
once the server was full its overwrite got ENOSPC.

**Cause.** The gateway sends the partial block of a trim as a write of zeroes. So that such a trim would not allocate, the
head turned every sub-block write whose result was all zero into a trim of the block, whatever it had been before.

**Fix.** The head never frees a block for a sub-block write. That alone passed the tester's script, but left the other
half of the mistake: a real write of zero sectors, or the partial block of a `NO_HOLE` range, did not allocate a hole, so a
guest that preallocates in unaligned pieces would still get ENOSPC. The head cannot tell these from trims, so the gateway
now marks real writes with `kAllocatingWrite`. The value goes into `session_version`, which writes did not use: a new
operation code or a longer request would be refused by a head of 0.2.0 during an upgrade.

**Cost.** Eight trims of one sector each no longer free their block. The documentation promises that only for the whole blocks
of one request.

**Tests.** `test_writes_of_zero_sectors_allocate_and_trims_of_sectors_change_no_allocation` in
`tests/system/gateway/test_nbd_protocol.py`, and `tests/system/store/test_sub_block_zero_write.py`.
