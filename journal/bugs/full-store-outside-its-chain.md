# A store that 0.3.0 has filled stays full if it has left its chain (open)

**Found by** a run of the whole suite, in which a test of such stores failed. It had passed before by chance.

**How it showed.** Trims above a snapshot filled three stores of 0.3.0. In 2 of 7 runs one server left the chain before the stores failed. After the
upgrade and the snapshot's deletion, the two members were freed. The third server stayed full, and the volume kept two copies with "a chain change is queued".
The other volume's data was intact.

**Cause.** Not traced. Probably the replica learns of the deletion only by rejoining, and has no space to rejoin.

**Test.** `test_deletion_frees_a_failed_store_outside_the_chain` is an expected failure, on an archive of such a cluster.
