# No change commits while the host of etcd's leader loses large packets (open)

**Found by** an independent tester of availability (a model).

**How it showed.** `volume create --count 200` failed, the zone had no config leader, and chains with a failed member stalled.

**Cause.** Raft's heartbeats are small, so the followers held no election, but no log entry reached them.

**A failed attempt.** Each config replica exchanged a few KiB with its peers, and asked its own etcd member to hand over the leadership when those
timed out. Other hosts cannot ask, because their TLS handshakes fail. The detection worked, but every handover timed out, also when the host's own
client port was exempt from the fault. Raft hands over only to a member with the whole log, and no further entry reaches one.

Only stopping the member helps. We did not let a config replica kill it: two timeouts under load would then take out a healthy member, which only systemd restarts.

**Tests.** `test_change_while_etcd_member_loses_large_packets` and `test_server_crash_while_leader_loses_large_packets` each have a case that is expected to fail.
