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

**Open: a change still takes over 2 s.** Six runs of `volume create --count 200` on a loaded machine took 3.3 to 5.7 s if the config leader was on another host, and 6.6 to 9.4 s on the same one. The waits are serial, and each has a reason:

| Step, in the fastest run | Time |
|---|---|
| The first large entry is lost, and the watchdog orders an election | 1.7 s |
| A follower, which has seen no commit for 2 s, replaces the config leader | 0.6 s |
| The command finds the new leader | 0.9 s |

On the same host the config leader yields first, its successor's small commits succeed, and only the repeated command's large one starts the watchdog's second. A shorter timeout would make [slow disks](watchdog-on-slow-disks.md)
cause elections, and even with none the other steps take 1.5 s. The watchdog now stops asking once a majority agree, which saves up to 250 ms; that was not measured.
`test_change_is_prompt_when_etcd_leader_starts_to_lose_large_packets` is expected to fail.
