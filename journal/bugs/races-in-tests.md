# Tests that failed now and then

**Found by** CI, three rounds of the whole suite, runs of most tests on a quarter of their usual processors, and a reader (a model).
The rounds ran on 16 cores beside other work, at load averages of 150 to 1,300. [An earlier list](tests-that-fail-under-load.md) has more.

## Failures

| Test | Seen | Cause | Change |
|---|---|---|---|
| `test_export_consistency.py` | CI | It looked for `qemu-img` in /proc twice, and a pause could come too late | A proxy holds the export's read of a chosen block |
| `test_zone_drills.py` | Round 1 | The observer's first sample came after the fault | It waits for the observer's samples |
| `test_long_export_names.py` | Round 2, and twice under stress | 900 handshakes cost each side 3.5 s of CPU, and a negotiation ends after 30 s | A connection of that age may be closed |
| `test_retry_reaches_newer_volume.py` | Twice under stress | Its proxy started a process for each TLS record, within a connect timeout of 1 s | The proxy asks the API |
| `test_slow_volumes_do_not_delay_a_large_read` | Round 2 | A limit of 2 s, against a delay of 3 s with the bug | A slower link: 8 s against at least 11 s, by arithmetic |
| `test_guests.py` | Round 2 | The guest printed a soft lockup into a command's output | `nosoftlockup` |
| The dashboard's unavailable volume | Round 2, and 16 of 16 on two cores | Rebalancing moved volumes onto the servers that the test kills | Rebalancing is off |
| The dashboard's failing volume | Round 2 | Not reproduced. Probably the click missed a checkbox that had moved | It uses the keyboard |
| `AdminClientTest`, `ThreadedTransportTest`, `EtcdStoreTest` | `make check` at a load of 450 | All of ctest was one session, and got the processor share of one node. Beside busy sessions the first failed 1 of 3 runs, and none of 3 in its own session, in half the time. The other two were not reproduced | Each such program has its own session |
| `test_exhausted_store_with_two_snapshots.py` | Round 3: the expected failure passed. A copy of its setup hung for 600 s | The state in which the stores of 0.3.0 fail varies | It opens an archive |
| `test_sub_block_trims_destroy_stores.py` | A run of CI, and 2 of 7 | The same, and [a bug](full-store-outside-its-chain.md) in one of these states | That state is an archive |
| `test_snapshots_and_clones_survive[site-restart]` | Round 3, at a load of 1,170 | A snapshot command got no answer. The servers took 56 s to register | None |
| `test_only_a_volume_that_outgrows_every_server_gets_enospc` | Round 3 | Some copies shared a rack for 120 s. Probably [the limit on moves](spread-waited-for-the-move-limit.md) | That bug's fix |
| `test_guest_migrates_between_and_within_hosts` | Round 3 | **Unknown.** After a migration the guest did not answer a command that uses no disk. Perhaps [QEMU corrupted it](corrupt-migrated-guest.md) | None |
| `test_salvage_reports_the_loss_and_keeps_what_two_partial_replicas_hold` | A run of the host tests | It killed a member before the survivor had learned of the last commits, so the temporary member received 10 of the 30 writes that the test expects to be lost. With the kill before the disconnect, 12 of 12 salvages kept 8 to 13 of them and counted the rest | It waits until the zone is idle |
| Two starts of a cluster | A run of CI | **Unknown.** One node of each ended within the same second, without a log line | None |
| `test_libvirt_starts_after_the_gateway_and_guests_stop_before_any_node` | Once under ThreadSanitizer | The console has two terminated processes: systemd's signal for the guest's scope also reached the report that it had started | The report ignores `SIGTERM`. No assertion changed; nobody else has reviewed this |

## Found before they failed

A wrapper logged each wait that succeeded after over a third of its timeout. That found more than reading did.

- The copy in `test_repair_coverage_limit.py` always took 114 to 116 s of its 120. The test now waits while there is progress.
- A precondition in `test_leader_link_faults.py` took 12.3 s of 15.
- The test of the log's rate took 300 s, because each write to a read-only volume is refused after 1 s. It never reached the rate that it checks.
- Three tests read a log that is written asynchronously, and two took a socket's file for a listener.
- One compared latencies that were measured 25 s apart, and one needed a latency below 25 ms.

The three expected failures that are not strict remain. Two of them passed in rounds 1 and 2, so strict ones would fail.
