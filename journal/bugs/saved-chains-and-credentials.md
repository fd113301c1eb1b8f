# A gateway that restarted in a config outage lacked chains and credentials

**Found by** independent testers (models), on real processes. The credentials were a known issue.

**How it showed.** The first client of a restarted gateway, a clone whose parent had had a client, the export of a snapshot, and
every TLS client hung until the config service returned. The exit of a client of 16,000 volumes stalled new clients for 34 s.

**Cause.** The file guessed which chains were needed from the records, at each erasure by a search of all volumes, and the shards
saved a chain only once. Credentials were not saved.

**Fix.** A shard says when it begins and ends to use a chain. Only a compaction drops chains, and keeps those in use or with a
record, and their ancestors. The credentials are saved as they arrive, and apply if the config service has sent none 2 s after the
start; by then the servers have relayed later revocations. A parent's last use now counts from the end of its last reference.

**Options.** Saving only the credentials of the records would miss the readers of snapshots, and needs a revision that all shards
agree on.

**Cost.** The tenants' pre-shared keys are on the gateway's disk, beside the key that can fetch them. They are dropped at a
reboot.

**Tests.** `test_saved_chain_dropped_by_compaction.py`, `test_gateway_forgets_chain_of_parent.py`,
`test_snapshot_export_after_gateway_restart.py`, `test_tls_client_after_gateway_restart_during_config_outage`, `ClientLogTest`,
`ClientFileTest.KeepsAChainUntilEveryShardHasReleasedIt`.
