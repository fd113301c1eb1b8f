# Draining a cut-off server held down the healthy ones

**Found by** an independent tester of healing (a model).

**How it showed.** One server could reach the config service but no other server. Its drain never ended, 5 of 7 healthy servers were held down, and `status` advised draining them.

**Cause.** As the head it was the source of each change. The joining server could not fetch its log, and was always the one to be penalized. The next attempt had the same source.

**Fix.** The end of the link with more failed links is penalized, and on a tie a draining source. When the sealed chain is repaired, a penalized source moves
to its tail, so another member is the next source. Dropping it instead would have cost a copy on a verdict that may be wrong, and is impossible at two copies.

**Cost.** None known.

**Test.** `test_drain_of_a_cut_server_penalizes_no_healthy_server` in `tests/system/recovery/test_partial_partition.py`.
