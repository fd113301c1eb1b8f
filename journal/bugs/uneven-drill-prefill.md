# The prefill of a drill test got ENOSPC now and then

**Found by** a run of the integration tests on a loaded machine, and then in 1 of 42 repetitions.

**How it showed.** The fixture of `test_zone_drills.py` creates and fills three shards, one after another, to 60% of twelve 8 MiB
servers. The third shard got ENOSPC.

**Wrong guess.** A recent change of the placement. The program from before it spreads the replicas as unevenly.

**Cause.** Placement weighs the used space of the last heartbeat. One shard fills 20% of each server within one heartbeat
interval, so a server that had not reported yet looked empty, and got up to 34 replicas instead of 25 in the runs that we counted.
Real servers do not fill that fast. Moves cannot keep up with such growth, which is a known issue.

**Change.** The fixture waits until the leader knows the used space of each shard. In 24 runs every server then had 24 to 26 replicas.
No assertion, limit or workload changed.

## The extra volumes of a local drill

**Found by** `test_drills.py` on a loaded machine: the `return` drill failed its check of free space with 4.0%, and then in 2 of 9
repetitions.

**Cause.** The server was that full before the first fault. The drill created its extra volumes right after the prefill, so a
server whose heartbeat was late attracted them.

**Fix.** The drill first waits until the servers have reported the prefill. In 23 runs the lowest free space was then 9.7 to 10.9%.
A 24th got ENOSPC in the first prefill, during a peak of the load. That is open. Its logs were not kept, but a pause of two
servers for 1.5 s around the creation of the volumes left 0.0 to 5.1% free in five of six runs without a fault: servers that are
unreachable or held down get no replicas, and the others then fill up. The drill does not check the spread before its prefill.
