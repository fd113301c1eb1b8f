# The independent check of version 0.3.0

The tester, a model that wrote no product code, extended the [earlier check](independent-check.md) from the user documentation. It read product
code only to review changed checks and to locate what it had found. The [audit's README](../../tests/audit/README.md#promises) lists every promise with its
scenario and check, and those that are not checked.

## The promises

| Source | Promise | Planted wrong answer that the check catches |
|---|---|---|
| Promises 1, 2 | Acknowledged writes survive, and reads are current | Every disk returns to an old copy |
| Promise 3 | A fault fails no request, and untouched volumes do not stall | [As before](../../tests/audit/README.md#the-checker-can-fail) |
| Promise 4 | Budgets, the 5% reserve, and answers within 2 s | As before |
| Promise 5 | Three copies by the deadline, and no leak | As before |
| Ownership | One writer, and no write of an outdated client | As before |
| NVMe/TCP | Current reads, and no late write of an abandoned controller | The old disks |
| NVMe/TCP | A deleted or outdated export cannot write | `nvme delete` does nothing |
| Snapshots, backup | A snapshot is a state during its command, and a revert or a backup restores it exactly | `snapshot revert` does nothing; the old disks |
| Snapshots | The list has every snapshot, and no deleted one | `snapshot delete` does nothing |
| Clones | Inherited blocks survive partial writes, flattening and the parent's deletion | `volume clone` creates an empty volume |
| Tokens | A token has exactly its rights, from its creation to its revocation or a rebuild | `token revoke` does nothing; the old disks |
| Renaming | A name leads to its current volume on every gateway | `volume rename` creates another volume |
| Commands | One that a leader's crash interrupts succeeds once | None was planted; it caught the renaming below |
| Upgrade | A zone of both releases keeps the five promises, and the format changes only after the last node | None of its own: it uses the checks of the five promises |

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| An NVMe host | A new one on asyncio with the NBD connection's interface, so the recorder and the checker are unchanged | The product's test host has one command in flight and no R2T. The kernel's needs a virtual machine and hides what it resends. |
| Pipelined writes across a snapshot or clone | The snapshot is recorded as one read of the whole volume during its command, and the history continues on the clone | The model of the earlier snapshot check allows one write in flight, so copies of an inherited block never overlapped. |
| Planting a wrong answer | The audit replaces one command, or rolls back all disks | A mutated binary costs a build each, and its anchors go out of date. |
| Commands during a wait for healing | They pause | A steady stream of deletions means that the zone never looks healed. |
| One command for everything | `run_suite.py`: 26 clusters, with the scenarios shuffled over twelve | One cluster takes over an hour on a busy machine. Shuffling also found two scenarios that could not follow a rebuild. |

## What it found

| Finding | Commit | Outcome |
|---|---|---|
| **An unforced rebuild during a drain reported a loss that had not happened.** Two of 24 volumes gave their running clients `EIO` for good, and kept a fourth replica. No read was wrong. | `00743919`, in one of three runs of `rebuild_changed_volumes` | [Fixed](../bugs/false-loss-after-a-rebuild.md) by `ce9029fd` |
| A renaming whose leader failed after the commit reported "does not exist" | `722d3f77` | Fixed by `8eeb08ed` |
| A token that is revoked during its request gets 403, where the docs said 401 | `722d3f77` | Documented |

## Mistakes in the check

- **Two failures were first overlooked**, because the tester read shortened summaries. One was the false loss, whose node logs had been deleted by then. The other was the
  token check's in the run that found the renaming.
- That check expected a quota after a rebuild from empty etcd disks. The docs require `config restore`, which the scenario now runs.
- `salvage_volume` and `fail_full_servers` had [wrong assumptions](review-of-changed-checks.md#all-changes-from-722d3f77-to-version-030).
- The snapshot scenarios used NVMe in a cluster that 0.2.1 had created, which has no NVMe address.
- A family's NBD client that had lost a connection in a gateway's restart was outdated by the next NVMe export, and got the documented `EPERM`. With gateway faults
  alone, one of two runs reproduced that, and neither of two once the family ends that client first.
- On a slow machine no operator deleted a snapshot before the faults ended, so that planted answer failed its run only by a timeout. Each family now deletes one at its end.

## Runs before the final code

All used tmpfs and `--skip-timing`, on 32 cores with a load average of 60 to 370 from other work. The counts omit planted answers and the runs that were stopped by hand: two that
waited because of a mistake of the check, and one trial of the quota's restore.

| Commit | Runs | Faults | Requests | Result |
|---|---|---|---|---|
| `722d3f77` | 10 with the new scenarios, one with `storage.map_memory = 32K` | 660 | 1,225,213 | **One fails**: the renaming, the 403 and the quota |
| `722d3f77` | 17 of the suite | 434 | 994,192 | **Two fail**: the wrong assumptions |
| `53c97c41` | 12: leader crashes, skips, exclusions, two rolling upgrades, and families of 20 to 24 MiB | 746 | 1,164,636 | Pass |
| Development builds of the faster heal and of reads along the chain | 3 | 227 | 329,424 | Pass |
| `bfbd1000` | The suite, seeds from 510 | 606 | 1,354,357 | **One fails**: the 403 |
| `00743919` | The suite, seeds from 610 | 616 | 1,372,420 | **Two fail**: the false loss, and the quota |
| `00743919` | Two rebuilds from empty disks, with the quota's restore | 19 | 24,180 | Pass |

No run had a wrong read or a fenced write that succeeded, and only the false loss kept a zone from healing by its deadline. Recovery used at most 92.2% of a budget, and left at least 6.2% free.
At that load the config service often took over 2 s, and untouched volumes stalled for over 1 s in eight runs. Six runs had a status of `ok` beside an overdue request.
The audit's own processes were starved too, so these runs decide nothing about promise 3's latency or the 2 s.

## The final code

`tests/audit/run_suite.py NEW OLD DIRECTORY --jobs 14 --rate 400 --skip-timing`, with 0.2.1 as `OLD`, in tmpfs. It took 8 minutes, and 11 beside a run of CI.

| Commit | Runs | Faults | Requests | Result |
|---|---|---|---|---|
| `f3d7ee41`, before the fix of the false loss | `rebuild_changed_volumes` in two clusters | | | **Fails** in 2 of 4 rounds |
| `0e96ade0` | The same | 104 | 1,192,365 | Passes all 17 rounds |
| `0e96ade0` | The suite, seeds from 710 | 632 | 1,250,526 | 17 of 18 pass, and all 8 planted answers are caught. **One fails**: the outdated NBD client above |
| `cb8ea852` | The suite, seeds from 810 | 600 | 1,075,026 | All 18 pass, and all 8 planted answers are caught |

On `0e96ade0`, at a load average of up to 170, recovery used at most 92.0% of a budget and left 6.8% free, and no untouched volume stalled. The timing checks that would have
failed were about ten answers of the config service, of 2.0 to 2.5 s, and one status of `ok` 1.4 s before the end of a stalled write.
On `cb8ea852` the figures were 89.6% and 5.8%, and every heal met its deadline. At its load average of up to 517, the checks of the 2 s would have failed in all 18
runs, that of the status in 11, and that of untouched volumes in 5. **So the audit has not shown the promises of latency for this version.**
No run of this version had an idle machine, a disk or a real power loss under the audit.

## The known issues

On `00743919`, with `--runxfail`, all twelve strict expected failures of `tests/system` failed an assertion, and so did that of etcd's large packets (7.1 s).
The other three, which are not strict, passed in that one run: the starved write on a gateway's link, the faulty last resort, and the write after a revocation.
Rows with simulated figures, those of large zones, and those without a test were not checked.
