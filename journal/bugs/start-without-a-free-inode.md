# A gateway did not start while /dev/shm had no free inode

**Found by** code review.

**How it showed.** With the runtime directory gone and no inode left, the gateway exited at its start, and its running machines waited.

**Cause.** Only the copy of the file `clients` was optional at the start. The directory and the entries for the other gateways were not.

**Fix.** Both may fail for lack of space. The gateway serves the clients that its file lists, and new ones wait until it can create their entries.

**Cost.** A client that was restored without an entry is unknown to the host's other gateways until it next connects.

**Test.** `test_gateway_starts_without_a_free_inode`.
