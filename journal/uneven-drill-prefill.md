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
