# Maintenance missed a deadline

**Found by** an independent tester of the tools (a model).

**How it showed.** After `replace_delay`, `status` warned that recovery had missed its deadline.

**Cause.** The deadline assumed a replacement that never comes.

**Fix.** Volumes that wait for a server in maintenance have no deadline, like blocked ones.

The first version also exempted a volume with one copy, which does get another. A tester found that.

The second version counted the exempt volumes once, with the estimate. Another tester of the tools (a model) showed that a
volume with one copy at that time never became exempt: after it had its second copy, `status` said "too slow, at 0 B/s" and then
"MISSED". The estimate now lists the volumes, and they are counted every second. The measured rate leaves them out too.

Not changed: right after a budget is raised, `recovery_slow` can rest on the old rate until the next sample, at most 10 s later.

**Tests.** `test_maintenance_misses_no_deadline`, `VolumesThatRegainTwoCopiesAndAwaitMaintenanceHaveNoDeadline`.
