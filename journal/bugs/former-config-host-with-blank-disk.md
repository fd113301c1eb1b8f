# The former host of a config replica evicted its successor

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** The replica had been moved. Its old host returned with its old files and a blank disk, removed the new host's etcd member and took the id.

**Cause.** A blank member replaced the one of its id at any other address, as the new host of a move must.

**Fix.** It first asks the other config replicas, whose files a move updates beforehand, and waits unless those that answer have its address. Its config
replica refuses to run meanwhile. Checking only whether the other member runs would fail during that member's restart. The next tester saw the former host join
while the id had no member, so that case is checked too.

**Cost.** A move needs another config replica to be running.

**Tests.** `test_moved_replica_returns.py` and `test_former_host_does_not_join_while_its_id_has_no_member`.
