# Read errors during a drain destroyed intact data

**Found by** an independent tester of the core (a model), while checking the fix of unreadable map pages.

**How it showed.** All three members were drained while their disks failed reads for 30 s. The new members copied every block as
lost, and the old replicas were deleted. After the errors had ended, the whole volume read as EIO.

**Cause.** A source answered a repair with a lost extent for a read error, as for a wrong checksum. It then counted as asked, which
is the evidence for deleting it.

**Fix.** The reply says that a read failed, and the member reports such sources. Unless it is a full member, such a holder counts
like an unreachable one: it is kept, asked again with a backoff, and named by `status`, and reads wait for it. Refusing to copy
unreadable blocks was the alternative, but one bad sector on the last copy would then keep all other blocks at one copy.

**Cost.** If no other copy has the block, a drain of a disk with a bad sector ends only when the block is overwritten or the server is
removed.

**Test.** `DrainsDuringReadErrorsKeepTheUnreadableReplicas` in `sim/cluster/repair_test.cc`.
