# Contradictions in the documents

A reader (a model) listed 21 places in which the documents of 0.3.0 promised less than the five promises, or disagreed with each other.
Another model judged each against the code at `f81a96cb`. The rule was to state each fact in one place and to weaken no promise: where the
code breaks one, the promise stays and the README has a known issue. "Read" means that the verdict comes from the code or a test, and "ran" from a local cluster.

## A document promised less

| Subject | Verdict | Now stated in |
|---|---|---|
| A write is on every member, but a partial member has gaps | No conflict. Every member has each write that is acknowledged in its epoch. One that joins later is no copy until it has the earlier ones | Promise 1 in `guarantees.md`, unchanged |
| Reads are current, but a volume continues from old disks of the window | True, and [not preventable](../design/freshness-stamps.md#what-remains). It needs a broken assumption, but was missing from the known issues | `guarantees.md`; a new known issue |
| A fault fails no request, but a full server gives `ENOSPC` after 10 s without a leader | Broken. Only a heartbeat's reply renews the expectation of space (read: `SpaceLedger::set_space_expected`, `WaitingWriteFailsInAConfigOutage`), so a config outage fails a write that would have waited for a move | `recovery.md`; a new known issue |
| Untouched volumes keep normal latency, but the drills allow 1.2x and the runs miss that | 1.2x is the definition of "normal". The misses break the promise | The terms in `guarantees.md`; existing known issues |
| Recovery never exceeds its budget, but ungranted transfers can exceed a tiny one | Broken below 16 KiB/s for each server (read: its test). `recovery.md` had listed it as a limit of the design | An existing known issue |
| The config service answers within 2 s, but a change waits | Without etcd's quorum a change got 503 after 1.5 s, which is an answer (ran). With its chain down, `volume resize` and `snapshot create` returned after 8.1 s (ran), which breaks the promise. The README named only `snapshot list` | The terms in `guarantees.md`; a wider known issue |
| Three copies by the deadline, but the deadline can be missed | Still broken on overloaded machines. The deadline is now withdrawn when the measured rate cannot meet it | `recovery.md`; existing known issues |
| Every volume returns to three copies, but not in a zone that is over 95% full | Broken, because the promise of the reserve wins | An assumption; an existing known issue |
| The design is for 2 PB, but the tests held far less | No conflict, but the README gave 128 GiB as the largest zone, and [0.1.0 held 765 GiB](scale-of-the-first-release.md) | The README's limits |

## Two documents disagreed

| Subject | Verdict | Now stated in |
|---|---|---|
| Every background byte has a grant, and a pause stops copies, but two transfers need none | They have a fixed share of the budgets, and continue in a pause. `cli.md` and `recovery.md` still said that everything stops | `recovery.md`; I6 and `cli.md` link to it |
| Healthy chains serve through a config outage, with different lists of exceptions | The invariant had absorbed two exceptions and lacked a third, the unforced deletion. All three are bugs. A restarted gateway now serves TLS clients | I7 has no exception; three existing known issues |
| Load evicts no server, but a slowly rising load does | Broken (read: `ExpectedFailureSlowlyRisingLoadCausesAVerdict`). Its known issue had been dropped while the test still showed it | I9 is unchanged; the known issue is back |
| Overwrites and trims work on a full server, but not above a snapshot | The runbook had been corrected. The list of "all the errors" still lacked `ENOSPC` for such a trim or overwrite | `nbd.md` and `recovery.md` |
| An outdated client never writes again, but a migration revives it | Fixed in the code: its flush fails, and so does the migration. Two cases remain | `live-migration.md`; an existing known issue |
| A dead host's volume is free after 30 s, but an NVMe export never expires | Both hold. The runbook gave only NBD's rule, so its reader would have waited without end | `nvme.md`; the runbook has both cases |
| Three conditions for `volume confirm` without `--accept-loss` | That of `lost-writes.md` is right (read: `survey_witnesses`). It concerns any reachable member, not the one that the command names | `lost-writes.md`; the others link to it |
| The window is 2 s, or longer | Longer while no leader hears the server or can commit. The runbook understated the risk of `server skip` | `guarantees.md`; the runbook links to it |
| One tenant never delays another, but a boot storm does | The sentence was about memory and claimed too much. The delay through the shared thread is a bug | `nbd.md`; an existing known issue |
| A gateway needs 736 MiB, but clones need more | Clones can double it, and add 256 MiB of cache | `sizing.md` has the sum |
| etcd gets only flags of 3.4 and 3.5, but one of 3.6 | One flag loses its prefix from 3.6 on (read). Only 3.4.23 has run | `etcd.md` names the flag |
| The socket without TLS is private to its owner, or open to a group | Already corrected: the group `catena` may open it under systemd | `security.md`, unchanged |

## Following the manual

The commands of the README and of the pages on deployment, commands, snapshots, backup, tenants and the runbook ran on a local cluster, and on four
hosts' directories of `catena init` with loopback addresses, including a key rotation and a move of a config replica.
systemd, ssh, cron itself, libvirt, a booted guest, Cinder, the drills, the `make` targets and the NVMe kernel driver did not run.
Scripts compared the documents with every command's `--help`, the API's paths, the metrics, the problems' kinds and the files and identifiers of the source.

| Page | What was wrong |
|---|---|
| `backup.md` | The nightly script failed without the caller's environment, as under cron: nothing set `CATENA_CLUSTER`. Its test passes the cluster file through a wrapper, and so missed that |
| `runbook.md` | After a loss of etcd it resumed the credentials and then restored them, which leaves them suspended. In the other order `resume --all` is refused, so each must be named |
| `runbook.md` | `CatenaGuestErrors` does not fire for `EPERM`. `CatenaVolumesDegraded` also counts moves. `recovery set rack_bandwidth` needs the key's prefix |
| `recovery.md` | It counted five guards where there are four, and lacked `recovery.paused` |
| `tenants.md`, `monitoring.md` | They did not say that a tenant cannot use `status`, `explain` or NVMe exports, or what `degraded` means |
| `testing.md` | The counts of seeded mistakes and the table of Spin's states were out of date, and are removed. `spec/check.py` lists the searches |
| `CHANGELOG.md` | Eleven changed behaviors had no upgrade step. The most important is that a gateway's data directory now holds tenants' keys |
