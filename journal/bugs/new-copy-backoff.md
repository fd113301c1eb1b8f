# A copy waited up to 256 s after a partition had healed

**Found by** an independent tester of healing (a model).

**How it showed.** After 130 s in which the members could reach no other server, the volume missed its deadline by
minutes.

**Cause.** The delay between failed new copies doubled up to 256 s, and the leader sees no event when such links heal.

**Fix.** The delay is a constant 16 s, which fits into the deadline's 30 s. During such a fault, a chain is therefore
interrupted by a failing change more often.

**Tests.** `test_copy_starts_when_the_links_heal`.
