# A blank etcd member blamed its own address

**Found by** `test_new_host_does_not_remove_a_member_that_the_quorum_needs`, which failed in about one of eight runs.

**Symptom.** A member that must not join logged "Connection refused" for its own client address, instead of the reason.

**Cause.** The client moves to the next member after a failed request, including the one that is waiting to join. Attempts
alternated between the two errors, and one is logged every 10 s.

**Fix.** Each attempt asks the other members in turn.

**Test.** The same test, which now also rejects the own address in the log. It had a second race: if the replica with the new
files became the leader, `status --wait` never ended. The test now lets the other replica lead first. A first attempt waited
for the replica with the new files to lead after the third host had stopped, which it cannot: it reaches one etcd member.
