# Snapshots, clones and exclusions under faults

The tester, a model that wrote none of these features, checked their documented promises on real processes. The
[audit's README](../../tests/audit/README.md#snapshots-and-mass-outages) lists each promise with its check.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| What a snapshot may hold | Each guest has one write in flight, so it must equal the volume after a prefix of the writes that overlap its command | A bound for each sector accepts a snapshot that has a write and lacks an earlier one. The price is that pipelined writes across a snapshot are not checked. |
| A zone that is large enough for an exclusion | 2,600 idle volumes on 10 servers, of which 3 are cut off or paused | The threshold is no setting. |
| A second fault | In four of five outages, 0.2 to 1.5 s after the first: survivors, the leader or random nodes | An exclusion closes after about a second, so faults at random times miss it. |
| CI | Only the tests of the snapshot check | Three runs do not show that a random scenario is steady on an overloaded machine. |

## Runs

Each ran beside the audit's recorded clients, with `--skip-timing`, at a load average of 25 to 60. So they say nothing about latency,
budgets or heal deadlines. The binaries were development builds from shortly before `1c165ecf`.

| Scenarios, seed | Recorded requests | Faults | Exclusions | Snapshots | Reverts | Clones | Flatten commands | Exports | Result |
|---|---|---|---|---|---|---|---|---|---|
| `use_snapshots_during_exclusion`, 1 | 251,441 | 26 | 16 | 396 | 76 | 103 | 16 | 98 | Pass |
| `..._faults` and `..._replacements`, 2 | 98,772 | 53 | 0 | 406 | 121 | 93 | 42 | 148 | Pass, with one false error |
| `..._exclusion` and `..._faults`, 3 | 115,495 | 11 | 4 | 67 | 18 | 16 | 3 | 22 | Pass, with one false error |

No read was wrong, no request failed, and `fsck` found three equal copies and exactly the expected space. The last two runs had
`recovery.skip_delay=2s`, and the second had sparse stores, which discard. They also used an extension that is not in the repository: a
tenant's token ran the commands, and 40% of the guests used NVMe/TCP through `tests/support/raw_nvme.py`.

Not checked: the command `server skip`, that a skip ever resumed a volume, that a discard was sent, that a flattening finishes, snapshots on
full servers or across a rebuild, and a real power loss. Only the unit tests show that the snapshot check can fail.

## What it found

| Finding | Outcome |
|---|---|
| An interrupted `volume delete` failed with "does not exist" after it had deleted the volume. These are the false errors above; the scenarios repeat a failed command, and record its errors | [Fixed](../bugs/empty-metadata-records.md): etcd lost empty records, also the history of a deleted tenant's name |
| A revert outdates a connected client that has not written, and the error blamed `volume attach` | The error and `docs/snapshots.md` now say so |

## Mistakes in the check

| Mistake | Correction |
|---|---|
| A reader stayed connected to the guests' gateway through a revert. It shares their process, and so their client, whose next write got `EPERM` | Only the other gateway's readers stay connected |
| `volume delete` was refused after a gateway's restart, because a reader that has lost its connection stays attached while its process runs | `--force` |
