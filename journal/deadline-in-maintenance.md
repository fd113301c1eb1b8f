# Maintenance missed a deadline

**Found by** an independent tester of the tools (a model).

**How it showed.** After `replace_delay`, `status` warned that recovery had missed its deadline.

**Cause.** The deadline assumed a replacement that never comes.

**Fix.** Volumes that wait for a server in maintenance have no deadline, like blocked ones.

The first version also exempted a volume with one copy, which does get another. A tester found that.

**Tests.** `test_maintenance_misses_no_deadline`.
