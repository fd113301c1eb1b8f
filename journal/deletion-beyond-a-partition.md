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

**Test.** `test_volume_needs_force_while_a_gateway_and_its_chain_are_unreachable`, which failed before the fix.
