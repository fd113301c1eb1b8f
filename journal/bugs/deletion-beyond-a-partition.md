# `volume delete` removed the disk of a VM beyond a partition

**Found by** an independent tester of the clients (a model).

**How it showed.** A gateway and the whole chain of a detached volume were cut off from the config service. A VM started there and
its writes were acknowledged. `volume delete` without `--force` succeeded, and after the heal the VM's data was gone.

**Cause.** The guard accepted a session report of any age from the leader's own term. Two earlier fixes of it had covered a new
leader and an evicted session, each as a case of its own.

**Fix.** A client that the leader does not know needs both a gateway and a chain that the leader does not hear. The guard now refuses if
no member is reachable and any gateway is unreported. Requiring a member in every case was rejected: a volume whose servers are all
down can still be deleted while the gateways report. A VM that starts in the 3 s before the leader misses a gateway is not seen,
like one that starts while the command runs.

**A wrong premise.** A second tester showed that a gateway which the leader hears can hide a client too: it had restarted, and the idle
VM had not reconnected. It reported the client as expected, but that counted only after an eviction. It now also counts while no member
is reachable.

**Tests.** `test_volume_needs_force_while_a_gateway_and_its_chain_are_unreachable` and
`test_volume_needs_force_while_only_a_restarted_gateway_knows_its_client`, which failed before their fixes.
