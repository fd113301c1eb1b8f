# One `init` with wrong host names renumbered the config replicas

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** After a move, the ids were not in the order of the inventory. A wrong inventory and then the correct one assigned them in that order.

**Cause.** A new config host takes the id of a missing one, which is ambiguous if several are missing.

**Fix.** `init` refuses to move or rename more than one config host in a run.

**Test.** `DeploymentTest.OnlyOneConfigReplicaMovesInARun`.
