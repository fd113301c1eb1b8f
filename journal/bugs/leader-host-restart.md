# Restarting the leader's host stalled the guests of its servers

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The documented restart loop stalled the active volumes of the leader's host for 0.7 to 1.3 s, against 10 to 150 ms on other hosts.

**Cause.** A config replica exited at once on SIGTERM. The servers of its host then had no leader to take them out of their chains, and exited too.

**Fix.** A leader runs on for 250 ms, in which stopping servers report, and then until no change runs or is awaited, for at most 3 s. Resigning first
would not have helped: the servers would have had to wait for the election, while etcd's member on that host stops too.

**Cost.** A leader takes 0.25 to 3 s to stop.

**Test.** `tests/system/availability/test_leader_host_restart.py`.
