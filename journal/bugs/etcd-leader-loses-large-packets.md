# No change committed while the host of etcd's leader lost large packets

**Found by** an independent tester of availability (a model).

**How it showed.** `volume create --count 200` failed, the zone had no config leader, and chains with a failed member stalled.

**Cause.** Raft's heartbeats are small, so the followers held no election, but no log entry reached them.

**A failed attempt.** Each config replica exchanged a few KiB with its peers, and asked its own etcd member to hand over the leadership when those
timed out. Other hosts cannot ask, because their TLS handshakes fail. The detection worked, but every handover timed out, also when the host's own
client port was exempt from the fault. Raft hands over only to a member with the whole log, and no further entry reaches one.

We did not let a config replica kill the member: two timeouts under load would then take out a healthy one, which only systemd restarts.

**Fix.** The followers hold the election. If a config replica's member and a majority follow one leader, have committed nothing for 1 s, and an empty proposal
times out, the replica sends its own member the Raft message that ends a handover (`MsgTimeoutNow`). That member campaigns at once, and the others vote by the usual
comparison of logs. Raft is safe whenever any member campaigns, so a wrong verdict costs one election. If linearizable reads are slow too, the disks may be
slow, and the replica waits 6 s. The first version waited 4 s within the monitor's poll, which the faulty host slows down: guests stalled for 12 to 15 s, and `volume create` timed out in 4 of 10 runs.

**Cost.** In ten runs on a loaded machine, a server crash during the fault still stalled guests for 7.1 to 8.6 s. It is longer if the old leader wins again. The message goes to etcd's peer port, whose protocol is not a documented API. If a later etcd refuses it, the replica logs that.

**Tests.** `test_change_while_etcd_member_loses_large_packets` and `test_server_crash_while_leader_loses_large_packets`, which had expected failures.
