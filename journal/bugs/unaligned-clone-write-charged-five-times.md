# An unaligned write to a clone cost up to five of its IOPS

**Found by** an independent tester of the clones (a model).

**How it showed.** A guest with an unaligned partition got a fifth of its limit for first writes, and a third for later ones.

**Cause.** The two ends of the write are requests of their own, and each is sent again after its fill. All were charged, and the three parts were counted in the usage too.

**Fix.** The longest part is charged and counted for the whole write, with the bytes of the others. Charging the first part instead would have let a large middle pass the bandwidth limit at once.

**Test.** `test_clone_gets_fraction_of_iops_limit.py`.
