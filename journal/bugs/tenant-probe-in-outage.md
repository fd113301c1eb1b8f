# A config outage revealed other tenants' volume names

**Found by** an independent tester of the clients (a model).

**How it showed.** With the config service down, another tenant's cached volume "does not exist" after 200 ms, while an
unused name "is unavailable" after 10 s.

**Cause.** The gateway resolved the name from its cache, and compared the tenant afterwards.

**Fix.** The cache and the answers of config replicas hide a volume from other tenants, so both names take the same
path, with the same timeouts.

**Test.** `test_other_tenants_volume_looks_nonexistent_in_a_config_outage`.
