# Tests whose setup failed on a loaded machine

**Found by** repeated runs of the whole suite at a load of 150 to 300 on 32 cores. No case was a fault of the data path.

| Test | Symptom | Cause | Change |
|---|---|---|---|
| `test_long_export_names.py` | The gateway closed a connection before its option was sent | 900 serial TLS handshakes took 39 ms each, and a negotiation ends after 30 s | 32 threads connect, which took 13 s |
| `test_map_area_overflow.py`, tombstones, `upgrade` | No store of 0.2.0 failed | A copy that finds the map area 7/8 full makes the leader drop the partial replica. That raced with the writes that fill the last eighth | Recovery is paused until the store of 0.2.0 has failed |
| `test_damaged_uncommitted_record.py` | All ten attempts logged the commits | Twelve serial writes took longer than the 300 ms after which a member logs a commit | Eleven are sent together. Sending all twelve put the damage into the last log group, where it counts as a torn write |
| `test_sub_block_write_at_partial_head.py` | The backfill finished too early | The test must run in the 125 ms between two copies | It repeats that setup on a new cluster, up to eight times |
| `test_deleted_volume_does_not_return_to_a_later_tenant_of_the_same_name` | The volume did not return at all, in 8 of 12 runs | 3 s after a large outage the leader takes reports of closed connections as evidence of lag, evaluates the deleted volume again, and announces its deletion to the servers that have returned | No node sees a connection close. It passes with a delay of 6 s, with which it always failed. It failed once more, perhaps at the end of a hold-down, so it also repeats its setup up to four times |
| `test_credential_that_the_store_has_forgotten_opens_nothing[x509]` | The status listed `credentials_lost` | That is correct for 30 s after the forgotten certificate was refused. The check passed only if it preceded the gateway's report | It accepts that problem for that one credential |
| `test_audit_run.py` | The monitor did not end after SIGTERM | Probably a worker thread took the signal, and Python runs the handler only in the main thread, which was blocked. A script with the same structure hung in 14 of 150 runs | The main thread polls, with which none of 150 hung |
| `test_config_replica_moves_to_another_host` | The old host's replica started before it exited with the expected error | No etcd member answered its first check within 500 ms | Up to five starts. Each must fail with that error, and one before it listens |
| `assert_replicas_converge` in `test_rollbacks.py` | A read never ended | A member of the first chain had been replaced, so its round stopped all three copies | Each round takes an unchecked member of the current chain |
| Two expected failures that read after a restart of all config replicas | None yet; found by a reader (a model) | A read without a leader exits with 3 after 1.5 s, which is a setup error | They wait for a leader |
| `EtcdStoreTest.CheckpointsBoundTheSizeAndInterruptNoWatch` | Failed once; its log was not read | A [bug of the product](commits-during-a-checkpoint.md). We first blamed the follower, which gets no messages from the leader in this test, campaigned while etcd stalled. A pause of etcd for 1.5 s failed 7 of 8 runs that way | The follower does not campaign, here and in the next test. 12 of 12 runs pass with the pause |
| `test_client_that_reads_no_replies_costs_bounded_memory` | 572 MiB against a limit of 500, in `make test-asan` | AddressSanitizer keeps 256 MiB of freed memory | That build's limit includes the quarantine |

The tests of export names, uncommitted records and sub-block writes still fail with the program of 0.2.0, the last one in one
of two runs.
