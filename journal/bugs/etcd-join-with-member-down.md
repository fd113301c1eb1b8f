# With one of five etcd members down, no other could be replaced

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** Two of five config hosts had failed. The blank member of one of them never joined, whether on a new disk or a new host.

**Cause.** etcd's `--strict-reconfig-check` refuses to add even a learner unless every voter is connected.

**Fix.** The check is off. A learner does not vote and is promoted only once it has caught up, so adding one is harmless. The check also kept a removal
from costing the quorum, so Catena now removes a member only if a majority of the remaining voters answer a linearizable read.

**Tests.** `test_replacement_of_etcd_member.py`.
