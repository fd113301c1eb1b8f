# After a rebuild, `status` missed a gateway that was down

**Found by** an independent tester of the tools (a model).

**How it showed.** `status` stayed OK while a VM's write waited for its gateway, which had been down during the rebuild.

**Cause.** The gateways' records were lost with the store, and only a running gateway adds its own.

**Fix.** The rebuild records every gateway that has a session on some replica.

**Cost.** A retired gateway that left a session behind was reported again, until [the servers stored the removals](removed-gateway-after-a-rebuild.md).

**Test.** `test_status_after_rebuild.py`.
