# The tests of the known issues

A developer (a model) matched the README's known issues of 0.4.0 with the tests, in both directions. A name that begins with `test_` is a strict expected failure on real processes, unless it is marked
as *asserting* the fault. The others are C++ tests that assert it. The expected failures were run without their marker, and each failed by the assertion that states its bug.
The tests show that a fault occurs. The figures in the rows come from other runs, and were not measured again.

## Lost data

| Row | Test |
|---|---|
| If a second start of a machine | `test_target_of_a_second_start_is_outdated_by_a_first_start_that_had_only_read`, `test_target_does_not_overwrite_what_its_source_has_not_seen` |
| The clients of one local proxy | `test_machines_behind_one_proxy_do_not_write_together` |
| Behind a local proxy | `test_abandoned_write_precedes_first_write_of_new_connection`, `test_abandoned_write_behind_unread_replies_does_not_follow_a_later_one` |
| If a client abandons a write | `test_later_write_of_either_connection_lands_last` |
| If a volume resumes only from copies | `test_old_disks_in_the_window_lose_writes_and_a_current_disk_reports_it` (asserting), `test_volume_waits_for_the_missed_member_beside_a_disk_that_has_registered` |
| If two of a volume's servers | `KnownIssueSnapshotDeletionLosesTheIntactBlocksOfAReturningMember` |
| During an upgrade from 0.2.1 | None: it needs a write that is delayed through an attachment, and 1,024 refusals or the old program, which the simulator cannot run |

## Wrong answers and security

| Row | Test |
|---|---|
| After `--accept-loss` | `test_block_whose_write_a_salvage_lost_returns_an_error` |
| A gateway without root | `test_unrelated_daemon_is_not_outdated_as_the_fork_of_a_killed_machine` |
| A migration's target | `test_target_of_a_successor_that_has_not_read_writes` |
| If a disk is unplugged | `test_machine_writes_after_the_second_plug` |
| A process in another network namespace | `test_more_closed_connections_than_the_index_lists_no_longer_count`, for the connections only |
| After a gateway's restart | `test_last_write_of_owner_succeeds_beside_a_later_client` |
| A forced Cinder detach | `test_forced_detach_beside_an_export_that_was_left_during_the_attachment` |
| A volume that is deleted while no storage server | `KnownIssueVolumeThatWasDeletedWhileNoServerRanIsListedAgain` |
| A change of a volume's limits | `test_limit_remains` |
| If an intact snapshot lies between | `test_lost_parent_stays_reported_after_a_second_rollback` |
| A revoked credential | `test_revocation_applies_without_an_informed_server` |
| While a gateway is down | `test_other_user_cannot_listen_on_the_nvme_address`, for the bind only |

## In normal use

| Row | Test |
|---|---|
| On shared processors | `RandomPausesDropHealthyServers`, `FirstPauseOfOverOneSecondRemovesAHealthyServerFromItsChain` |
| With a few of a large zone's machines | `NoServerLeavesAChain` asserts requests of over 2 s, and `ClosedConnectionAndNewLeaderGetNoAllowance` the 0.8 s. None bounds the stalls of a hang there |
| A load that rises slowly | `ExpectedFailureSlowlyRisingLoadCausesAVerdict` |
| 200 clones | None: a ratio of real latencies, which `bench/clones.py` measures |
| Filling 60,000 volumes | None: seen only in a full zone |
| If etcd's disk is slow | `SlowCommitsDelayAConfigChangeBeyondTwoSeconds` |
| When large writes saturate | `test_servers_stay_in_their_chains_if_a_record_takes_seconds`. The gateway's case of `test_no_write_starves` is not strict, because TCP's shares vary. None for the p99 |
| Overlapping writes | `WriteWaitsForAnOverlappingOneOfAnotherConnection` |
| A reader that has opened | `test_held_flush_ends` (asserting), without the 60 s |
| An NVMe volume | `FullQueueOfAVolumeWithAVeryLowLimitStillOutlastsTheHostsTimeout` |

## When machines or links fail

| Row | Test |
|---|---|
| If no gateway thread | `StarvedHostLeavesItsChainsInALightlyLoadedZone` |
| A host that is starved | `FirstPauseOfOverOneSecondRemovesAHealthyServerFromItsChain` |
| A server with many pauses | None: 1 of 48 seeds, and a seed replays only on its own commit |
| A server that hangs | `HangAfterAPauseOfMostHostsIsDetectedLate`, `CrashBesideFaultyLinksOfTheLeaderStallsForSeconds` |
| In a zone whose hosts lack CPU time | None: an independent tester (a model) saw both on real processes, and traced neither |
| A read waits | `KnownIssueEachReadWaitsForTheOtherMembers` |
| The heal deadline assumes | `HealDeadlineIsPublishedBeforeSlowChainChangesShow`, `UndetectedDamageOnBothSourcesWithdrawsTheHealDeadline` |
| If the host of etcd's leader | `test_change_is_prompt_when_etcd_leader_starts_to_lose_large_packets` |
| `volume resize` and `snapshot create` | `ChangeOfAVolumeWithoutAWorkingChainIsAnsweredAfterOverTwoSeconds`, `SnapshotListingOfAnIdleVolumeWithAHungHeadTakesOverTwoSeconds` |
| While many servers are cut off | `MassCutSlowsUntouchedVolumes`, `ReturningServerRaisesTheLatency` |
| An outage that outlasts | `KnownIssueRebalancingAfterALongOutageKeepsTheLatencyHigh` |
| If a mass crash spreads | `LeaderTakesOverAtOnceIfManyMoreServersCrash`, `MassCutStallsTouchedVolumesWhileTheLeaderIsBusy` |
| A server whose heartbeats | `KnownIssueServerWhoseHeartbeatsTakeThreeSecondsSendsNoCopy` |
| A healthy volume stalls | `ExpectedFailureChainWaitsIfTheJoiningServerFailsToo` |
| If two hosts are slow | `TwoSlowHostsStayInTheirChains` |
| A crashed server that refuses | None: seen once in a full zone, and not traced |
| `volume export` fails | `test_export_while_the_leader_hears_no_member` |
| If a volume has one copy, and | `WriteWaitsForAFaultyLastResortAfterAHealthyServerHasReturned` |
| If the config service fails | `KnownIssueNewClientWaitsForAConfigOutageThatBeganDuringADeletion` |
| After `server skip` | `ReplicaIsReportedAndPreservedUntilItIsReleased` |
| While about 100 tenants | `RequestsThatWaitForAChainLeaveCapacityForQueries` asserts the refusal of another tenant's change |

## Nearly full disks, and rare cases

| Row | Test |
|---|---|
| If the cluster is over 95% full | `test_volume_heals_in_a_zone_that_is_inside_the_reserve` |
| If a volume has one copy left | `ExpectedFailureReadWaitsUntilAServerFitsTheUncommittedWrite` |
| If a full server | `KnownIssueEnoughStalledVolumesTakeEveryFirstBlock` |
| If a server is down to its reserve | `KnownIssueManyPagesStayUnrepairedAtTheReserve`, `KnownIssueOverwritesWaitIfThatReplicaCannotLeaveItsChain` |
| In a config outage | `ExpectedFailureOverwriteWaitsAtTheReserveInAConfigOutage` |
| After 10 s without a config leader | `WaitingWriteFailsInAConfigOutage` |
| A volume that has used its share | `OnlyATrimThatReplacesTombstonesIsAdmittedAtTheShare` |
| A guest that frees a third | None: by the code, it needs a store so large that its pool of map pages has reached the cap of 2 GiB |
| A store that 0.3.0 has filled | `test_deletion_frees_a_failed_store_outside_the_chain`. None for over 16 GiB, which takes about 500 million trims |
| A damaged former copy | `KnownIssueFormerCopyIsNotRepairedUntilItRejoins`, `ExpectedFailureRetainedReplicaIsRepairedOnlyOnceItRejoins` |
| The heal deadline can miss trims | None was written. On real processes it depends on when a status arrives |
| Repairs of blocks | `KnownIssueTransfersWithoutAGrantCanExceedTheSmallestZoneBudget` |
| The name of each deleted volume | `RecordsOfDeletedNamesAreNeverErased` |
| `volume import` refuses | `test_increment_whose_base_has_only_written_zeroes_is_imported`, `test_rebased_increment_of_version_0_3_0_is_imported` |
| Flattening steps | `KnownIssueStepThatAPausedGatewayHasReceivedRunsAfterAPauseOfRecovery` |
| If two of a volume's servers start on blank disks; In the first second of an overload | None: single seeds, whose causes are only likely |
| A config leader that was elected | `test_gateway_without_clients_is_not_critical_after_an_election` |

The two finds of the full zone, [probes](../bugs/probes-overload-a-slow-host.md) and [a late crash](../bugs/late-crash-ends-an-exclusion.md), name their tests in their entries.

## The bugs that were known in 0.3.0

The testers' scripts ran unchanged on `f81a96cb`: 261 cases passed, none failed an assertion, and 7 failed in their setup. Those 7 are in five scripts. Four have a version in `tests/system`, and the
fifth is replaced by `RevertBetweenTheTwoQueriesMakesNoHole`. The bugs without a script were compared with the journal, the docs and the tests' names, and not run. The testers' unconfirmed leads were not checked.
Each bug has a fix in the journal or a row above, except these:

| Bug | State |
|---|---|
| A loss of etcd loses quotas, credentials and labels without a backup; a missed server's volumes keep old settings and change no chain | Limits in `rebuild.md` |
| The waits after a power loss, and for an exclusion's survivors; an unsafe flush; damage to every copy; two servers with one id; clocks; unequal shares; slow aged stores; the time to three copies after a mass restart | Limits and assumptions in `guarantees.md` |
| Node keys, local listeners, no encryption at rest, open metrics, rate limits for each gateway | Limits in `security.md`, `nbd.md` and `runbook.md` |
| A handover overrides ownership; a handshake waits for its chain or for a full gateway disk; an NVMe export never expires; a write waits for a move; clones depend on their image's servers; a truncated raw image; `--accept-loss` stops the clients | Documented behavior |
| NVMe has not run with Nova or os-brick | Stated in `openstack.md` |
| Blocks that 0.1.0 or 0.2.0 have already torn or hidden | The changelog of the release that fixed each |
| Eight quiet volumes stalled in one cut of a full zone; more copies under flapping; a cut of 150 to 200 ms can cause a verdict; a returning server's connection in backoff counts as a lag | Seen in single runs or seeds, and without a row of their own |

## What the comparison changed

- Two limits that only the journal and the manual had became rows: the volume that is listed again, and the idle gateway after an election.
- A test's precondition showed that the unreported lost parent needs no rebuild, so its row was too narrow.
- A hung disk in a starved zone stalls for up to 19 s, not 9 s, and a crash beside the leader's faulty links for up to 7.4 s, not 4.4 s. Both figures were in earlier runs.
- The [closure's entry](../bugs/client-between-check-and-deletion.md) says that a cut during a deletion stalls the clones. A scripted test did not show that with three or six servers, so it has no row.
- The [cycle of a third copy](../bugs/temporary-members-alternate.md) in one seed of an earlier commit was not looked for again, and has no row.
- Entries that call a bug of the former client sessions open name tests that were deleted with that design.
