# A leader with faulty links stalled failovers

**Found by** `catena drill slow-server`, and reproduced by an independent tester of availability (a model).

**How it showed.** A server crashed while the leader could not reach the two survivors, or while its host lost large packets. The
volumes waited until that fault ended, although both followers had working links.

**Cause.** A leader yielded only if a follower heard more than twice as many servers. Heartbeats are small, so they also hid a loss of large packets.

**Fix.** A server without a leader already sends its heartbeats to every replica. Followers now name those of them that have stalled volumes, and
the leader yields if their heartbeats have timed out for it. That timeout grows with the leader's own delay, so overload causes no yield. Followers also send
the leader 4 KiB four times a second, and it yields if none of at least two gets its echo. The delay of 1 s doubles with each such yield until
the replica has led for 10 s without the fault, in case every replica has one.

**Cost.** 16 KiB/s each way for each follower, and an election. In `catena_capacity_sim --servers 30 leader-partial-cut` the longest request
fell from the fault's 8.1 s to 3.3 s, which still misses the target of 3 s.

**Tests.** `LeaderYieldsOnceAChainWaitsForServersThatOnlyFollowersHear`, and `tests/system/availability/test_leader_link_faults.py`.

**Remaining.** [etcd's own leader](etcd-leader-loses-large-packets.md) stays on a host that loses large packets.
