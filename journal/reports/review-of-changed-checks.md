# Review of changed checks

A reader who wrote none of these changes (a model) compared each check with its promise. The verdicts come from reading
the code up to `cf023e5`; nothing was built or run.

## Repairs and the space reserve (`0e354a5`)

**A repair can take free space below 5% on a server that had more before the damage.** `DiskStore::run_install` exempts
every block that replaces a lost entry, up to the capacity plus half of the withheld blocks. That is neutral if the
repair only takes back what a dropped page has freed. It is not in two cases:

- `drop_page` lowers the used space at once. A catch-up or a guest can take that space, and the repair then adds to it.
- A backfill copies a block that its source has lost as a lost entry. That frees nothing on the destination, and a later
  repair from a retained replica allocates it there.

Beyond the capacity, guests' writes of new blocks get ENOSPC. The simulator's I6 checks only the argument
`max_allocated_blocks`, so it sees neither case. The change is still better than a range that is never repaired. A narrower
rule would exempt only the blocks that dropped pages have freed, and keep other copies out of them.

## Checks that were loosened before 0.2.0

| Check | Does it still check the promise? |
|---|---|
| I9 lets a server that is slower than the others leave | In part. Uniform overload must evict nobody, and every chain keeps two full members. But if only some hosts are loaded, each of them is excused, at any delay. Overload during a recovery is not checked. |
| I5 was off after an operator's rollback | Yes, now. An emptied replica needs a full member or a salvage, and `finish_rollback` restores the whole check. |
| I3 accepts a reply of an old epoch after its revocation | Yes. Only the client that confirmed is excused, and the promise is about what clients see. I2 finds a stale value, and `DiscardsTheRepliesOfARevokedEpoch` checks the gateway. |
| I6 exempts the repair of one block for a guest | Not for those repairs, which bypass the budget and the reserve ([ungranted-repair.md](../bugs/ungranted-repair.md)). It does for other copies. |
| A sole guest may be fenced after a lost session and an attach | Safety, yes: no fenced write may take effect. But the excuse then covers every client of the volume for the rest of the seed, so a wrong EPERM would pass. |
| Read errors may heal through a scrub | Yes. Nothing else finds damage that nobody reads, and the final check of the stores is unchanged. |
| The drill has no `rejoin` check of 5 s | That target is missed and no longer checked. `deadline`, `heal_time` and `fast_heal` check the promised return to three copies. |
| The drill compares its capture with the bytes received | Yes. That comparison only shows that the capture is complete, and bytes that a cut discards in a socket use no link. On separate machines the budget has no independent check. |
| The audit fails an untouched volume only at 1 s | **No.** That finds stalls, not a rise in latency, and `make test` passes `--skip-timing`. Only the drills and `measure_untouched_latency` judge it, on an idle machine. |
| The audit fails `ok` only beside a request of 6 s | In part. A wait is to be reported from 2 s on, so a report that is about 3 s late passes. |
| The page cache test skips on tmpfs; the gateway user's test without root | Yes. tmpfs has no clean pages to drop, and only root can change the user. Each skip is reported. |
| `CongestionWindowTest` allowed 4 transfers | Yes. The limit is 3 again. |
| Integration tests repeat exit status 3 for 120 s | Yes for the content, since only a current answer is used. They do not check the time of an election. |

## Changes since 0.2.0

These are all changes to existing tests after `b385d2f`, and the first three rows, which are earlier.

| Change | Verdict |
|---|---|
| `LeaderWithoutTheStoreLearnsOfItsSuccessorFromTheFollowers` idles for 3 s first | As strict for its subject: the wait precedes the fault, and all three assertions remain. A leader that resigns after a failed commit is correct, but never takes the path under test. The limit of 700 ms is no longer applied to that case. |
| The simulator confirms a lone witness | Needed by the new rule, and narrow: only after the faults, in a chain of two with the server whose data may be destroyed. |
| `test_members_agree_after_rebuild` | Stricter: it lost an early return. Its new last step accepts etcd's own abort, so it does not prove that the member always rejoins. |
| The damage phase counts no surplus replica as a copy (`b7b1441`) | **Weaker than needed.** The old check demanded more than the promise. The new one also excuses a deletion after the damage was reported, which was [a real bug](../bugs/outdated-delete-order.md) that only scripted and regression tests now cover. It could excuse only a replica that was removed before any report. |
| `test_single_disk_loss_keeps_writes` pauses all servers before it kills them | As strict. The power loss is now simultaneous, as the test intends. |
| `test_import_checks.py` resets the signal dispositions | As strict. An inherited, ignored SIGINT was a fault of the harness. |
| `allow_outdated_record` replaces `discard_history` in two rebuild tests | Stricter. The committed history must now survive, and a record with a delete order is still checked. Random campaigns do not use it. |
| `test_credential_that_the_store_has_forgotten_opens_nothing` restarts the servers | As strict. They would otherwise restore the revocation that the test needs forgotten. Its last step now waits for an empty list of problems, which a new leader cannot give until the gateways have reported. |
| The mutation `leader_runs_background_changes` also keeps the members from finishing a change | Needed, since they would hide its stall. It no longer tests the delegation by itself. |
| Removed `open_bug` markers; new cases and tests in existing files | Stricter. The real-process tests of a leader with faulty links allow 20 s and the unit test 6 s, so none checks the target of 3 s. |
| Extracted setup functions, other addresses, new interface methods in `ObservedStore` and the NBD fuzzer, more parallel jobs | No assertion, limit or seed changed. The fuzzer never makes a transfer wait. |

## A test that mixed two faults

`test_server_crash_while_leader_loses_large_packets` failed once in a full run. The config leader had shared its host with
etcd's leader, which is an open fault of its own. The test now arranges each layout. In six runs, the separate layout
always passed and the shared one always failed.

A second reader (a model) found the separate layout as strict as before, and noted three checks that should be tightened:
the last assertion on suspended credentials in `test_rollbacks.py` now waits, `may_have_outdated_record` is never cleared in
the rebuild tests, and the shared layout would also hide a leader that does not yield.

`test_server_on_an_empty_disk_is_no_witness` failed once on a busy machine, and then passed 40 of 40 runs. By reading, it
could see the advice from before its servers had registered, so it now waits for them. That cause is not confirmed.

## Two setups that failed in a full run

`test_abandoned_tcp_backlog.py` waited for TCP's autotuning to reach 16 MiB, which it may not on a busy machine. It now sets
the buffer size in its network namespace.

The upgrade cases of `test_map_area_overflow.py` required that the workload fails a store of 0.2.0, and once it did not. We
first turned that into a warning. A second reader (a model) rejected it, because the cases could then pass without a failed
store. The precondition stays, and that setup is repeated on a new cluster, up to four times. The reader accepted the TCP change.

## Changes after `a3bcc16`

Independent readers (models) compared each changed check with its predecessor. These were not simply as strict:

| Change | Verdict |
|---|---|
| `test_discarded_generation_fences_nobody` attaches before it writes | Weaker. Two cases without an attach were added. |
| `lose_power_with_old_disks` writes in a config outage | Narrower. It keeps its callers on the path without a recorded commit. |
| `UnreadablePagesAreReplacedWithoutFreeSpace` allows a failed first round | Weaker in that point; it gained a bound on space. |
| `329c4f7` confirms only the intended server | The test was wrong: it ran a command whose advice excluded its volume. An idle volume is no longer covered. |

`test_full_gateway_disk.py` required a negotiation to end while the disk was full, which was
[a bug](../bugs/delayed-connection.md). It is now two tests with the old assertions, for a negotiation and for a write.

Seed 3124106 at `8c4f6a2` exceeded the campaign's 300 s on a busy machine, and passes after 132 s of processor time. The
checker's history grows with each fenced write. Without the simulator's excuse for EPERM after a lost session and an attach,
2 of 30,000 seeds got EPERM. They were not diagnosed, so the excuse stays.

## Checks that were restored after `39707b4`

| Check | Now |
|---|---|
| The excuse for EPERM | It covers one process, from an attach until its next successful write. Removing it found [two bugs](../bugs/attach-fenced-its-client.md). |
| The damage oracle | A block that only a surplus replica had may be lost only if a delete order reached that server's process from a leader that had no member's report of the block. Two seeds that this excused were [a bug](../bugs/delete-order-beside-two-copies.md), whose entry describes the stricter oracle. 30% of the damage phases now interrupt a drain at its delete order, and the mutation `delete_order_ignores_damage` is caught by seed 173. |
| I9 | A loaded host is excused only if its delay exceeds that of the links. In 4,000 runs of the phase alone, all 122 evictions were of such hosts. A first version also required 40 ms, the least tolerance; that was wrong, because lag accumulates: a lone host with 5 ms beside links of 1 ms reached it in one later run. So was a factor of four over the links, because a probe takes several iterations of the loop (seed 10502344 at `634a1a6`). Half of the phases run during a drain or a rejoin, and a member that is catching up may not leave either. |
| Reads of zeroes | A read that several zeroing writes could explain constrained nothing, so older data could follow it. It now ends that data. The checker can still take one zeroing write for two, which the check of the logs finds. |
| The audit | `ok` fails beside a request of 3 s, unless a gateway or the config service is faulty. A write of an untouched volume fails at 100 ms or 8 times the usual p99. `make test` still judges no timing, because it cannot have an idle machine. |
| `test_gap_limit.py` | It requires the refusal at exactly the 65th gap, and three copies with the same content afterwards. |
| The last wait of `test_rollbacks.py` | Only `gateway_unknown` may be listed before it. |
| Fixes without a test | `FileTest` sees the flush of parent directories, and `EmptyOutdatedReplicaOfAMissedVolumeIsNoLeftover` the purge of a missed volume. Each fails with its fix undone. `can_start_change` had a test already, and `may_have_outdated_record` was already cleared. |
| `lag_without_comparison` | 20,000 seeds missed it, because the leader compares the lags again. The mutation now removes both comparisons, and `DelayThatAllPeersShareIsNoLag` covers the observer's alone. |

Two first versions of the damage oracle were wrong. One counted orders that were addressed to a dead process, which excused every loss:
4,000 seeds then missed the mutation. The other took a chain of four for one without a surplus while its new member was partial, and
failed seed 8614, where damage that nobody had found hit blocks that were already copied.

## I9, a third time

Seed 10566862 at `d3bcac9` evicted nobody. The leader adopted a head's change to four members before one of them had reported the new
epoch, and so recorded that member as partial for a moment. The check read that flag as a lost copy. It now counts a member as full
once that member has sent such a report, which it takes from the messages.

The excuse for a loaded host is narrower. It needs a verdict of slowness during the phase, so an eviction for silence never has it, and
it does not apply if the draw has loaded every storage server. Refusing it when most servers are loaded failed 3 of 6,000 runs of the
phase alone. In each, three of five hosts were up to 200 ms late, and one of them was judged slow with a lag of 470 to 654 ms. That
server was slower than two others, so the check allows it. The factor of four stays out for the same reason: a verdict follows the
measured lag, and that was 284 ms in seed 10502344.

## Changes from `0220cde` to `016a3b7`

An independent reader (a model) compared each changed check with its predecessor. Those not listed are as strict or stricter.

| Change | Verdict |
|---|---|
| `test_vm_that_starts_in_failover_writes_beside_older_reader` starts its VM before the failover | **Was weaker, and is restored.** The old order needed a start that the gateway now refuses. But the leader then told the gateway of the reader: with the members' history disabled, the old test failed 3 of 3 runs and the new one none. With the leader cut off from the servers (`e02382d`), it fails 6 of 6. |
| `test_attach_fences_vm_on_unreachable_host` restarts its VM before the config service is cut off | As strict. Both versions fail if no late session counts as superseded. |
| `CachedNameIsRefusedUnlessItsChainAnswers`, and the known issue of a forgotten start id | They asserted faults that are now fixed. A new test keeps the case of a client that reconnects. |
| `test_damage.py` removes with `--force` | The old setup was wrong. Another test of that file still removes without it, beside damaged map pages. |
| `test_rollbacks.py` accepts `credentials_lost`; 256 MiB more under AddressSanitizer | Wider, each in one case in which the old check was wrong. |
| `test_config_replica_moves_to_another_host` | Slightly weaker: one of five starts must be refused before the replica listens, instead of the first. The product does not promise the first. |
| Repeated setups of the sub-block write and the reused tenant name | As strict, since a missed precondition still fails in the end. A crash in a discarded attempt of the former goes unseen. |
| `test_damaged_uncommitted_record.py` sends its writes together | As strict. Both triggers still fail with 0.2.0. |
| The damage oracle | Stricter. It takes the required number of copies from the order itself, so only scripted tests would notice a wrong one. |
| I9 | The old check misread a flag. The excuse is narrower, but a verdict on any server enables it, so it can still cover another loaded host's eviction for silence. |

Two new expected failures could end in a setup error, and now wait for a leader. Two risks remain. By reading,
`test_confirmation_of_a_replica_succeeds_only_if_the_volume_resumes` fails if a merge takes over 8 s, and one drill's
[ENOSPC](../bugs/uneven-drill-prefill.md) is open. The fix for [late etcd founders](../bugs/late-etcd-founders-wait-for-each-other.md) has no test that forces its order.

## Changes from `c874eb1` to exclusive ownership

A reader who wrote none of them (a model) compared the changed and deleted tests with what they had asserted, and read the fixes of the known
losses. For the tests of fencing, only the lists of scenarios were compared, with a few bodies. The verdicts come from reading.

| Change | Verdict |
|---|---|
| Tests that ran nodes of 0.1.0 or 0.2.0 are deleted, or open archives of their data | Stored data is still checked. Sessions of format 1 are now covered only by the archives and by unit tests. The archives of full map areas hold one repeated byte, so they would not reveal two swapped blocks. |
| Two system tests that repeated their setup are simulated | As strict, except that `fsck` on a damaged uncommitted record is checked in the library and not as a command. |
| The tests of fencing are replaced by those of ownership | No scenario was found missing, other than those of start ids, cookie bases and the order of arrival, which no longer exist. |
| One seed in 32 runs only the check of the space reserve | A campaign has 3% fewer seeds of the other kind than its count says. |
| The test harness sets `open-timeout=0` | Most system tests therefore do not use the printed arguments unchanged. |
| Known issues that asserted a fault now assert its fix; new zones are bootstrapped | Stricter, or unchanged. |

| Fix | Finding |
|---|---|
| Former copies | An earlier scrub counted as the verification. [Fixed.](../bugs/former-copy-deleted-unverified.md) |
| Ownership | No way was found for an outdated client to write. A client that a rollback has stopped sends `RELEASE` again after each restart of its gateway, which can release an idle successor with the same number until that writes. |
| Freshness stamps | No missed loss was found. A loss that 0.2.1 recorded has no epoch, so a divergent replica that reports later replaces its cause. |
| Pending size, expected ids, bootstrap, space ledger, memory of requests | Nothing found. |

## Changes from exclusive ownership to `1a90160`

The same reader compared the diffs of the system tests, the simulator's scenarios and oracles, and `chain.pml`.

| Change | Verdict |
|---|---|
| Two expected failures of `test_old_disks.py`, with images from a config outage, are deleted | The loss remains, as a stated assumption. No test of real processes shows it any more. |
| `confirm` and `server remove` get `--accept-loss`, and tests wait for stamps | As strict. New assertions check the refusal without it. |
| `test_upgrade.py` runs `volume handover` before it writes a volume of 0.1.0 | Looser: it no longer shows that a process which is older than the gateway's records writes without a command. The rules of ownership forbid that write. |
| `test_full_gateway_disk.py` no longer reads before the waiting write | Looser, by design: a client's first read now waits for the gateway's disk too. |
| After a salvage or an accepted loss, a new client reads | Stricter: the earlier client must get `EIO`. |
| `DeleteOrderTest`, one `SpaceReserveTest` and the rollback after a restart have other delays or timeouts | They change the setup, and no assertion. |
| `test_format_gate.py` deletes a gateway's `clients` file before it starts 0.2.1 there | That release cannot read the file. The test is about its refusal by the config service. |

## Exclusions

The author of the outage verdict, who wrote none of this change, reviewed it.

| Change | Verdict |
|---|---|
| `wait_until_dropped` in `operator_rollback.cc` demanded the drop in the committed record as soon as a read had finished. It now waits for it while an exclusion exists, for up to 5 s | As strict without an exclusion. With one it still demands the committed drop by the closure, and service before that. A successor serves before its commit by design. |
| The monitor of I1 also refuses an exclusion's activation whose base is not the last activation | Stricter. The monitor of I5 is unchanged. |
## The advice after a power loss

| Change | Verdict |
|---|---|
| Two tests of `rollback_test.cc` and one of `test_old_disks.py` expect the advice `server skip` instead of `server remove` | As strict, by a second reader: they still compare the whole command, and the removal is still run and checked. In one of them the advised skip would resume from two copies of the stamps' window without `--accept-loss`, as the removal did. |

## The drill's steady baseline

| Change | Verdict of two readers |
|---|---|
| `untouched_latency` is not applicable if the p99 of the baseline's halves differ by over 1.5x | Stricter for passes: none is left against such a baseline, and no failure becomes a pass. A phase between 1.2x the whole baseline and 1.2x its slower half used to fail, and now has no verdict. Above that, or without a request, it still fails. |
## NVMe/TCP

| Change | Verdict |
|---|---|
| `check_files` accepts a kernel line about a readahead that Linux dropped at a controller reset | As strict for every other line. The test now provokes that case, compares the reader's data, and requires that the gateway has failed no request since its last restart. |
| `test_service_user_exports_before_gateway_is_restarted` removes `nvme_address` from the cluster file before it runs 0.2.1 | The assertions are unchanged, and the file is then as during an upgrade. |

## Snapshots

| Change | Verdict of a second model |
|---|---|
| I1 does not look for the record of a fill, which may have none | At first it checked nothing about fills. It now requires that the index in the reply has committed. |
| The damage phase scans each layer | As strict for volumes without snapshots. With snapshots it is a gap: `EIO` is also allowed in the live volume for a block that only a frozen layer has lost, and for one that only a surplus replica had intact. |
| The space oracle counts the blocks of snapshots too | As strict. |
| `MergeUnderWritesSurvivesPowerLosses` turns the pacing of merges off | As strict: it runs as it did before there was any. |
| The table accepts a revert to a hidden snapshot | As strict for users, whom the leader refuses. |

## Backlogs

| Change | Verdict of a second model |
|---|---|
| `request_window_test.cc` expects turns of four blocks on a credit, instead of whole windows at a rate | As strict for the new design. |
| `backlog_queue_test.cc` replaces the tests of `BacklogPacer` | It lacked the case of a long stall of all volumes, which was then added. |

## All changes from `ea31581` to `1c165ecf`

The tester, a model that wrote none of them, read the diffs of the existing tests, simulator checks and Spin models. No fault test has
another limit or duration. The verdicts of the sections above stand; these are the other changes, and the gaps.

| Change | Verdict |
|---|---|
| `TwoOldDisksWaitForTheThirdMember` and `LeavingMemberIsTheSourceOfALongerLogIfTheOthersHaveRestarted` expect a rollback, and no longer its absence | As strict for the [new rule](../bugs/three-old-disks-in-the-window.md). One requires that no loss is reported, the other that the rollback keeps the whole log. |
| Two tests are no longer expected failures | Stricter. |
| `test_credential_that_the_store_has_forgotten_opens_nothing` allows the problem `credential_refused` | The test causes those refusals, and still waits for an empty list. No other test compares the problems right after a refusal. |
| `credential revoke --force`, `init --remove` and `qemu-args --libvirt-version` in existing tests | As strict: the options select the earlier behavior. The changelog lists each as a break. |
| `backlog_pacer_test.cc` is deleted with its class | It was looser in one case, the usual rate after a stall of all volumes. Its author has added that test. |
| Two tests of `request_window_test.cc` follow the backlog's credit | As strict. A third keeps the bound of twice the stall. |
| `slow_server_detector_test.cc` asks `is_suspected`, which includes a failed server | As strict: the fixture's servers send every heartbeat, so none fails. |
| Random seeds draw snapshots, clones, exclusions and skips, so each seed is another run | No check is removed, and the used space must now be exact. A seed draws exclusions with probability 2/3, so fewer seeds have the leader change the chains of an outage. |
| The damage phase in seeds with snapshots | **Looser**, as the section on snapshots says. `DamageMonitor` also skips a volume that has a snapshot. Seeds without snapshots keep the whole check. |
| The mutations `excluded_member_is_witness` and `exclusion_ignores_leases` were added and removed | 3,000 random seeds catch neither. Scripted tests have both cases; the tester did not run the mutations against them. |
| `chain.pml` lets two old disks hide a write of a skipped member | Only with `HAS_SKIPS`, where it is the documented risk. The earlier configurations assert the same as before. |
| `make unit-test` runs the simulated tests last and at low priority | As strict: the two selections are complements. |

Each test worker now starts [its own session](../bugs/starved-test-commands.md). The tester read that change and found it as strict.

## The last commits before `722d3f77`

The tester, a model that wrote none of them, read these diffs.

| Commit | Change | Verdict |
|---|---|---|
| `7d790272` | The blip test no longer cuts the servers off for 180 ms, and waits 1 s instead of 2 s for a verdict | **Looser**, and changed after it had failed. The longest pause rose from 180 to 200 ms, which is stricter. |
| `7d790272` | `test_server_skip.py` chooses the missing servers by the chain of `v0`, and drops `assert resumable_volumes` | As strict: `v0` now always misses exactly one member. |
| `bbc2563e` | The simulator's clone workload accepts every `kNoSpace` for a snapshot or clone | **Looser**, and changed after it had failed. It would accept leaked replica slots. |
| `b1d5b9a9` | A test passes `init --remove`, and another has values for two new path parameters | As strict. |
| `15a33550` | The test of excluded witnesses stops only the temporary server, and takes over the assertion on the explanation | Stricter: before, the new leader never verified its store, so the test passed without the rule. |

## All changes from `722d3f77` to version 0.3.0

The tester, a model that wrote none of them, read each commit's changes of tests, simulator checks, mutations and drills. "Its draft" is
an earlier version of a check that is new since `722d3f77`.

| Commit | Change | Verdict |
|---|---|---|
| `9a306747` | The blip test is back with its 180 ms cut and its wait of 2 s, and has a cut of 200 ms too | Stricter. It repairs `7d790272`; the system was fixed. |
| `32e23ad9` | The clone workload accepts only a refusal for slots that their count explains, or any `kNoSpace` on full disks. Damage is judged by layer | Stricter. It repairs `bbc2563e` and the gap of the damage phase. |
| `32e23ad9` | After a snapshot's deletion, the damage check takes its two layers for one | **Looser than its draft**, which had failed two seeds. Every copy is damaged in that case, and the loss is a known issue with an expected-failure test. |
| `32e23ad9` | `DeletionsFreeTheSlotsOfFullServers` expects 20 snapshots instead of its draft's 10 | As strict: the count is exact, and the docs had the wrong number of slots. |
| `9a306747` | `HealOfAMassCutEnds` counts timeouts, slow verdicts and evictions instead of dropped members, after that count had failed | As strict: the count included temporary members. The new form then found a bug. |
| `9a306747` | `NoServerLeavesAChain` lost its assertion on evictions, which was known to fail | It was looser than its draft. `639c1500` restores it and fixes the system. |
| `f8f77de8` | The simulator starves a fixed share of the hosts instead of that share on average | As strict. |
| `a0064f35` | For a read that follows the chain, I3 requires that each other member has forwarded it in an epoch that was current when it was sent, instead of leases | As strict for clients. The reply may leave after a later activation, which a client cannot tell from a delayed one. Other reads keep the old rule. |
| `a0064f35` | The mutation `sealed_member_keeps_reading` is rewritten for the new dispatch | **Weaker evidence.** Seed 553 catches it through I7, by a side effect, and no earlier seed through the stale read. `chain_read_skips_middle_member` fails I3 in seed 2. Their author ran both. |
| `d5f83d19` | The gateway's fixture also takes reads that follow the chain | As strict. |
| `6dea9e51`, `329e054d` | `change_window_test.cc` expects a rate that follows the backlog | As strict for the new design. **One property is gone** with its controller and tests: rejoins no longer slow down when the guests' latency rises. |
| `9e221f43` | A test stops the config service at the log's reply, since the request no longer exists | As strict. |
| `144c7382` | A rejoin may take 7 change requests instead of its draft's 6 | As strict: the count is exact, and a probe was restored. |
| `ae6686c2`, `d4d53c09` | The tests of the congestion window and marks are deleted with them, and those of the volume client follow the credit | As strict for the new design. |
| `d4d53c09` | A request behind slow large writes may wait 3 s instead of 2 s, and the test of equal shares has a volume of 128 KiB requests instead of 4 KiB | **Looser than their drafts**, and changed after a failure. Both follow changes of the product: small requests have a fixed allowance instead of an equal share. |
| `87c67afe`, `f747dfca` | The drill's snapshot load omits a round on a server with under 8% free, and repeats a command while the chain does not answer | **Looser than its draft**, after failures. Each accepts one documented refusal that has no effect, and the heal timeout bounds the repetition. |
| `63df457f` | A third of the store's crash seeds use the resident map | As strict: every probe is still required. |
| `5158fae8` | A test waits for the line in a gateway's asynchronous log, after it had failed | As strict. |
| `b83d3172`, `71c1f49e` | The tests of the TLS workers were added, and removed with them | As strict. |
| `95a8dd6d` | Three tests wait until every etcd member has started before they save its disk, after one had failed in its set-up | As strict. |
| `ea468c48` | A mutation gets a template argument, without which it did not compile | As strict. |
| `673e8877`, `a05fa033`, `29992f6f`, `a6314e5f` | The tests of readers' gateways, of a clone's file system, of the release archive and of idle connections follow their features | As strict or stricter. |

The tester changed six checks of the audit after they had failed. Another model reviewed the first three and the last.

| Commit | Change | Verdict |
|---|---|---|
| `2e22df9f` | `salvage_volume` pauses recovery while it destroys the copies | As strict. At a load average of 370 a third copy had kept the writes, so the salvage was rightly refused. |
| `77b38c7f` | The volumes of `fail_full_servers` that must get `ENOSPC` have 33/32 of a server's capacity instead of all of it | **Looser** by up to 3.1% of a server. One had fitted after its neighbors had moved. Its servers peaked at 100.00 to 100.17%, which credit on the withheld share allows. |
| `0c882f71` | A request that overlaps its token's revocation may get 403 instead of 401 | **Looser than its draft.** The request is denied either way, and `docs/api.md` now says so. |
| `77b38c7f` | Two scenarios send `Catena-Expected-Id`, without which they could not follow a rebuild | No assertion or limit has changed. |
| `14267fcc` | The token scenario runs `config restore` before it uses a token that follows a rebuild | No assertion has changed. The docs say that a rebuild from empty disks has no quotas. |
| `7f71c3f4` | A volume family ends its NBD client before an NVMe export writes | No assertion has changed. The `EPERM` that it had got is documented. |

## Changes from `c01738a9` to version 0.4.0

The reviewer, a model that wrote none of them, read each change of an existing test, simulator check, Spin model, mutation and drill up to `42c068e2`,
and built nothing. `2c367e9e` had imported the independent testers' reproductions with only their shared functions renamed.

The reviewer ran the originals of the 22 deleted and 13 changed reproductions once, unchanged, with a program built during these changes. Of 77 cases, 72
passed, including all of the deleted ones. The other five ended in a failed precondition, and are marked "original fails".

| Commit | Change | Verdict |
|---|---|---|
| `880ff804` | The two controls of `test_trimmed_volume_never_heals.py` trim 10,000 blocks instead of 80,000, and 16,000 since `336c8869` | **Looser**, and the original fails with `ENOSPC`. It follows a lower limit of the product. The cases that reach the limit are unchanged. |
| `880ff804` | The control of `test_trims_of_one_clone_block_other_volumes.py` trims 50,000 blocks instead of 300,000 | Was needlessly looser. `336c8869` restores it. |
| `5710d418` | `test_forced_rebuild_after_disk_loss.py` follows the advice to confirm with `--accept-loss` | **Looser** with a lost disk, where the original fails: the volume waits for the operator. The assertions on its data are unchanged. The control had the same excuse until `ad3ada2a`. |
| `5710d418` | `test_forced_rebuild_recreates_volume.py` waits on the status instead of `volume show` | As strict. The original fails because the volume is now absent until the second rebuild. |
| `fbcb71af` | `test_skip_discards_the_current_replica.py` salvages the preserved replica | Stricter: the write must return. The original fails because it waits for health beside that replica. |
| `fbcb71af` | The simulator accepts each possible loss while it waits for healing | **Looser.** Since `ad3ada2a` that needs an earlier skip, removal, confirmation or erased disk, but of any server at any time of the run. A false possible loss after one of those passes. The loss of an acknowledged write does not. |
| `56ccd71f` | The test of stores that 0.3.0 has failed requires three copies only after the snapshot's deletion | **Looser than its draft**, and changed after a failure whose cause is not proven. |
| `07aa4d3b`, `adde6bcb` | In `ownership.pml`, a handover outlasts the first write of an earlier client | **Looser**, with the rule: an earlier third client can pass for a migration's source. Its author reports that all 20 mistakes are still found. |
| `49a7b3a2` | The gateway's fixture and the simulator use format 4 | **Narrower.** Seeds start in format 2 or 4, so mainly the upgrade tests on real processes cover a zone in format 3. |
| `e6fcd366` | The wait for the format after an upgrade accepts 3 or more | Was looser. `1b6d3301` requires the current one. |
| `e6fcd366` | The archive of format 3 comes from the release, and the upgrade tests run from two releases | Stricter. |
| `9efc2765` | Scripted tests replace six slow reproductions of the gateway | Three were narrower. `ef9200d0` restores the isolated head, and checks a real controller's limits. No test runs Linux against a held or limited NVMe volume any more. |
| `7b2e46ed`, `2b1fe73f` | Scripted tests replace four reproductions of clones | That of the export was narrower until `e624832c`. That of the revert passed without its fix until `cc43e349`, which its author found. That of deleted clones checks the cause, not another volume's read. |
| `ce18325f` | Unit tests replace three reproductions of the store | The forecast's covered one of two causes until `336c8869`. The merge's bounds the replayed entries instead of the memory. |
| `28ba4242`, `09daaead` | Scripted tests replace nine reproductions of exclusions, reverts and a salvage | As strict or stricter. That of the held-down server checks the plan instead of the stall's duration. |
| `28ba4242` | A repeated deletion succeeds after its name was reused, and several tests expect `pending` or `outcome_unknown` | As strict: the newer volume must still survive, and each test expects one code. |
| `2b1fe73f` | The test of a host's budget uses 16 MiB/s and one host | Stricter. Its draft had passed without the fix, and is kept beside it. |
| `2b1fe73f`, `ada181d0`, `4eea4784`, `12bffea6` | Tests expect a clone's exact lost range, a deleted parent's hidden name, an incomplete file instead of an error, and a probe before a read-only refusal | As strict for the new behavior. |
| `7f223391` | The race of a revocation with a write is a deterministic expected failure | Stricter. |
| `32d0e2a3`, `fcc8633d`, `454be1d8` | Seeds draw discards, and two more phases | Stricter, but each seed now has another history. |
| `aadb2841` | The tests and probes of the resident map are removed with it | As strict. |
| `ef9200d0` | `test_abandoned_creation.py` has a `failure_timeout` of 30 s instead of its draft's 10 s | As strict: only its setup needs it. Its author reports that it had not failed. |
| `f3c37494` | Two mutations move to the storage server's tests | As strict for the mistake. The cluster's scripted tests miss both. |
| `9f9cf369` | `ServersThatFirstStartOnBlankDisksStayMissed` confirms with `--accept-loss` again, and `test_blank_start_deletes_parent.py` no longer reads the clone | **Looser than their drafts**, with the revert of `f5e31616`. The first still reads every write. The second checks only that the clone and its parent are listed. |
| `11dab8fd` | The simulator's operator takes a refusal as final, and the CLI's test uses another refusal | Stricter: the API's own answers are judged. |

These promises of the manual became weaker:

| Page | Change |
|---|---|
| `disk-format.md` | One volume gets about a sixth of the scattered trims above a snapshot or parent that 0.3.0 admitted, plus a share for its data. |
| `nbd.md` | A handover outlasts an earlier client's write. Two writes that the gateway first sees within 10 ms have no order. Behind a proxy, a write that is abandoned and not resent can follow a new connection's first. |
| `guarantees.md` | The undetectable loss after a rebuild includes an unforced one with two lost disks, and is narrower for a forced one. Damage to every member after the last read can outlast a former copy. |
| `architecture.md` | I6 excepts two small transfers, and I7 certain chain changes. These are corrections of the manual, in a commit without code. |

### What became of the looser checks

Another model than the reviewer made these changes.

| Check | Now |
|---|---|
| The controls of `test_trimmed_volume_never_heals.py` | A further control has the 80,000 trims again, on servers of 80 MiB. **Not restored on 8 MiB:** 80,000 are 73% of that pool, and [half of it](../bugs/trims-use-up-the-map-of-others.md) is kept for recovery. |
| `test_forced_rebuild_after_disk_loss.py` | A new case has the lost disk and a survivor that kept running, and allows neither a confirmation nor a recorded loss. A survivor that has restarted **still needs `--accept-loss`**, which the test now requires: the stamps and the other disk are lost, so nothing tells it from an old copy without the write. |
| A possible loss in the simulator | Restored as far as a true one allows. It must name a replica that a skip, a removal, an erased disk or a confirmation of that volume has given up since it last prepared an epoch. |
| The stores that 0.3.0 has failed | A new case keeps the chain whole, and requires three copies before the snapshot's deletion. The earlier case remains for a chain that may change; a replica that has left would need a map of 11 MiB on a store of 4 MiB. |
| `test_blank_start_deletes_parent.py`, `ServersThatFirstStartOnBlankDisksStayMissed` | Restored, with [a fix of the product](../bugs/blank-disk-outdated-the-original.md). |
| The handover in `ownership.pml` | **Not restored.** The earlier rule [paused a migrated guest](../bugs/handover-lapsed.md) whose source first wrote after the handover. |
