# No change succeeded after a divergent etcd member had won an election

**Found by** the author of [the eviction of such members](rejecting-etcd-member.md) (a model), on real processes.

**How it showed.** Two members had continued from old disks. The third returned while they restarted, and won, because its log had the later term. They rejected its entries until the operator stopped it.

**Cause.** The [watchdog](etcd-leader-loses-large-packets.md) reads the Raft state at the client port, which a member opens only after its first commit.

**Fix.** The peer port answers from the start, and has the member's id, the cluster's id and the version. Raft takes an order to campaign with term 0 for a local one, so nothing else is needed.
A replica whose member has shown only its peer port for 6 s gives that order if no member commits an empty entry, and a majority run besides any leader. One of the two then wins, and the third is evicted as before.

With only a majority running, the order would interrupt a leader that sends a snapshot to its one follower, again and again. With five members that can still happen, so the delay doubles.

A metrics port, which also opens early, was rejected: it needs another address, and lacks the term.

**Cost.** While the own member is down, one more refused connection every 250 ms. The divergent member can win the next election again, which costs another attempt.

**Test.** `test_changes_resume_after_a_member_with_a_later_raft_term_returns`, which was expected to fail. Its former limit of 15 s is not guaranteed: an attempt takes up to 9 s, and a second one
15 s more. Four runs took 12.4 to 12.8 s. It now has one deadline of 60 s, which covers three.
