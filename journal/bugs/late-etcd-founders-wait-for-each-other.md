# Two late founders of five etcd members waited for each other

**Found by** `test_blank_member_joins_while_another_of_five_is_down`, whose new cluster did not become healthy. Its setup failed
in 2 of 36 runs with the program of `0220cde`, and in 8 of 40 under more load once blank members
[asked only their peers](blank-etcd-member-asks-itself.md), which may have aligned their starts.

**Cause.** Three members had founded the cluster, so the other two started etcd as members of an existing one. Such an etcd opens
its peer port, and then asks every peer for its version before it serves. Each waited for the other's answer for as long as we
watched, 60 s.

**Fix.** A member that has never started, in a cluster that still consists of exactly its founders, starts as a founder. It
computes the same ids as the others, and asks for no version.

**Test.** The same test. Its setup passed 60 of 60 times, nine of them with two late founders. No test forces that order.
