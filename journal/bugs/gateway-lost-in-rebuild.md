# After a rebuild, `status` missed a gateway that was down

**Found by** an independent tester of the tools (a model).

**How it showed.** `status` stayed OK while a VM's write waited for its gateway, which had been down during the rebuild.

**Cause.** The gateways' records were lost with the store, and only a running gateway adds its own.

**Fix.** The rebuild records every gateway that has a session on some replica.

**Cost.** A retired gateway that left a session behind is reported again, until `catena gateway remove`. The servers cannot tell it from one that
is down, and forgetting that one would let a fenced client write after a later rollback. `test_removed_gateway_stays_removed` is expected to fail.

**Test.** `test_status_after_rebuild.py`.
