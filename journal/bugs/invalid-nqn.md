# One NQN cut a gateway thread off from the config service

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a Connect with a byte that is not UTF-8, no uncached volume opened for 10 s.

**Cause.** Only the NBD server validated names, and the config replicas dropped each request with that string.

**Fix.** The gateway's lookup validates every name, for both front ends.

**Cost.** None.

**Tests.** `test_invalid_nqn_cuts_gateway_from_config.py`.
