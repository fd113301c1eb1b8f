# A removed gateway that hung kept a former name reserved

**Found by** an independent tester (a model), in the change that makes a revocation wait for gateways without a committed record.

**How it showed.** After `gateway remove` of a paused gateway, a renamed volume's former name was still refused 30 s later, with the advice to remove that gateway.

**Cause.** Every connected gateway without a record counted as new. The kernel of a paused process keeps its connections open.

**Fix.** One that the cluster lists as removed counts only if it has reported within 3 s, as one that returns does. Before format 4 there is no such list, so the wait remains during an upgrade.

**Test.** `test_removed_gateway_holds_former_name.py`, which failed before the fix.
