# The survivors of an outage change their own chains

## Problem

One leader thread ran every urgent chain change, at 40 to 80 µs each ([mass-faults.md](mass-faults.md)). A cut of 30% stalls 39,000
of 60,000 volumes, so the stall was the detection plus two seconds, and it grew with the number of volumes. On 215 machines the
leader's thread was 96 to 98% busy for those two seconds ([where-the-time-goes.md](../reports/where-the-time-goes.md)).

## Options

| Option | Outcome |
|---|---|
| Batches for each server, threads and packed commits | Rejected by its price, below. It needs no new safety rule |
| The survivors change their chains without any commit | Forks: an excluded member that returns is a running witness of the old epoch (`NOTICE_PRECEDES_COMMIT`) |
| One committed exclusion, and every affected chain changes at once | Not built. Idle volumes would lose members and need rejoins, and the busy ones would queue behind them |
| One committed exclusion, and a chain changes when its gateway asks | Kept |

The price of batching comes from `config_storm`, below; it was not built. The leader already sends one message to each server for each
iteration. Its own changes cost 45 to 50 µs each, and adopting a decision, which batching would still do before guests resume, costs 23
to 35 µs. Of the 0.5 s, detection takes 0.3 s, and a seal, a prepare and a commit about 0.1 s. So 39,000 changes would need ten threads or
more, 91,000 about thirty and 369,000 over a hundred, with no time left for their records to pass through etcd.

## How the seven rules of the design became fewer mechanisms

A randomized model had needed seven rules, for any number of overlapping exclusions. Allowing one at a time removed most of two.

| Rule | What was built | Seeded mistake in `spec/exclusion.pml` |
|---|---|---|
| 1. A committed, complete set, with each lone survivor's temporary member | The record lists the participants' processes, with one temporary member for each *server*. It grows with the servers, and a survivor needs one new connection instead of one for each chain | `NOTICE_PRECEDES_COMMIT` |
| 2. The omitted set only grows; readmission resolves nothing | One record at a time, erased only when no successor is open | `READMISSION_ENDS_EXCLUSION` |
| 3. Only the committed epoch is ended | A digest of each server's committed epochs, with a list of exceptions | `OUTDATED_EPOCH_IS_ENDED` |
| 4. Survivors have not restarted | A survivor must serve the base epoch, and a notice is for one process | `RESTARTED_SURVIVOR_RUNS` |
| 5. The commit aborts the leader's proposals | Reversed: a volume with a proposal is an exception, and the proposal continues | `RUNNING_PROPOSAL_IS_IGNORED` |
| 6. A witness belongs to every open successor | No change starts while a report is awaited. Afterwards the leader rewrites the seal reports as restarted, so `src/change` needed no new rule | `OMITTED_MEMBER_IS_WITNESS` |
| 7. A promise closes a successor | One promise for each server, committed after the adoptions | `CLOSED_SERVER_CONTINUES`, `CLOSURE_PRECEDES_ADOPTION`, `RESTARTED_SERVER_CLOSES`, `RESTARTED_SERVER_SUFFICES_ALONE` |

The randomized model had no log contents. With them, two more rules were needed, because the head of the old chain, which has the
longest log, may be excluded. A delegated change never has that problem.

- **Every member stores the decision before any is activated** (`ACTIVATION_PRECEDES_RECORDING`). Otherwise the new head commits or
  appends a record, another member promises, and the leader's change takes the excluded head's record at the same index. It costs one
  round trip and one sync.
- **No decision is adopted after a promise, and no member prepares before the promise is committed**
  (`DECISION_IS_ADOPTED_AFTER_CLOSURE`). An abandoned Prepare of the leader has a higher epoch than the successor, so its records
  would pass for the successor's.

### Rule 3

A server cannot tell by itself that the epoch that it serves is committed. It may have been dropped without a seal, or serve a
delegated change that the leader has not adopted.

| Option | Outcome |
|---|---|
| The notice lists each volume and epoch | 15 MB at 600,000 volumes, before guests resume |
| The leader confirms each adoption to the members | Brings back a third of a catch-up's messages, and misses dropped replicas |
| The gateway vouches with its subscribed record | Puts safety on a path that may lag or drop updates |
| The notice lists only the exceptions | Misses an earlier leader's delegated change |
| Exceptions, and a digest of the rest | Kept. An unknown difference disables one server, and the leader changes its chains |

## What an open successor costs

While it is open, the excluded members prove nothing. An earlier prototype, not in the history, kept exclusions open for the whole
outage, so a volume whose survivors failed needed `--accept-loss` even if it had been idle. This one closes after one failure timeout.
The promise is committed for each server and not for each volume, so the 20,000 idle volumes of a cut cost no write, and a record that
lingers for one volume does not expose the others to a later restart.

If every member of a successor has restarted, one fresh disk closes it, under the usual rule for restarted witnesses. A temporary
member that was never asked has no replica whose freshness could say so, so its disk vouches instead.

## Mistakes on the way

- The disk vouched only if it had never been stale. Seed 21506 blocked a volume whose temporary member had had an old disk in an earlier
  term. That rule also missed an original disk that returns after its replacement has taken part. The disk now vouches if no other has
  taken its place since the start of the exclusion's term, and a server with such a replacement is not chosen.
- The first model had a mistake in which the second survivor ignores the base epoch of a seal. Spin found no violation in 7.2 million
  states: the first survivor's own check suffices with one exclusion. The check stays, since it also keeps a temporary member with an
  old replica out.

- A scripted test of the excluded witnesses passed with that rule removed. It had stopped so many servers that the new leader never
  verified its store, so nothing changed for another reason. The mutation revealed it. Three of five mutations fail within 300 random
  seeds. Those of the witnesses and of the lease wait passed 3,000 and are not listed; `exclusion_test.cc` has tests for both rules.
- `config_storm` at 600,000 volumes had subscribed only part of them, because its gateways overflowed the leader's queue. One run
  stalled 62,000 volumes instead of 369,000. The figure of 11 to 13 s in [mass-faults.md](mass-faults.md) may have had the same fault.

## Measurements

Commit `a664e76e`, on an otherwise idle machine with 32 cores. Both sides have the [fast verdict](outage-verdict.md), and "off" raises
`min_excluded_replica_count`, so the difference is the exclusion's own gain. Times are in seconds from the cut.

`bench/mass_fault.py --servers 450 --usage 0.1 --baseline 4s --fault 4s`, real processes, three alternating runs:

| | Off | On |
|---|---|---|
| Resume p99 | 0.63, 0.63, 0.63 | 0.35, 0.36, 0.38 |
| Longest | 1.31, 1.26, 1.21 | 1.18, 1.28, 0.89 |
| p99 of all writes to reachable volumes, ms | 159, 164, 101 | 306, 47, 90 |
| Untouched p99 at the onset | 5.0x, 2.7x, 2.8x | 3.5x, 4.0x, 11.5x |
| Config answers, p99 in ms | 41, 33, 32 | 142, 28, 41 |
| Cores stolen by other tenants during the fault | 0.1, 0.1, 1.7 | 5.7, 0.1, 3.6 |

The longest stall did not improve, and its cause was not found. The cut ends after 4 s, so it may belong to the heal. The onset is no
better for untouched volumes: the same changes now share the machine's processors within a shorter time.

`config_storm` with mimalloc. The servers are models, and a survivor's change counts as 40 ms. Up to six runs shared the machine.

| Zone | Resume p99, off | On | Config answers' p99, on | All committed, on |
|---|---|---|---|---|
| 900 servers, 39,000 chains at once | 2.06, 2.01, 2.13 | 0.45, 0.46, 0.48 | 0.04 to 0.06 | 1.2 to 1.4 |
| The same with a leader that is elected after 0.8 s | 3.39 | 2.12 | 0.41 | 2.9 |
| 1,000 servers, 140,000 volumes, 1,400,000 requests/s | 4.51 | 0.42, 0.40 | 0.07, 0.05 | 4.9, 5.2 |
| 2,700 servers, 600,000 volumes, 1,200,000 requests/s | not run | 0.71 | 0.25 | 13.2 |

`catena_storm_sim --servers 60 --rate 300`, simulated, one seed: a cut that ends after 0.35, 0.5 and 1.2 s stalls a volume for at most
0.59, 0.47 and 0.47 s.
With `--servers 900 --fault 2` at the full load, 38,031 volumes resumed with a p99 of 0.54 s and a longest of 0.59 s, and the untouched
p99 at the onset was 3.0x. Version 0.2.1 had 3.9 s and 1.8x, with a longer onset period. A run with 1,000 servers and 140,000 volumes did not finish.

On 215 machines with saturated and stolen processors, one run of each showed no clear gain: the stall's p50, p90 and p99 were 1.8, 3.2 and
6.3 s, against 2.1, 2.7 and 4.5 s before. The cut took 1.2 s to reach every machine, and one exclusion of 269 servers followed.

### The leader's work before the notices

The first version still did work for each volume between the verdict and the notices. These three changes were measured only together,
on a busy machine, where the p99 of `config_storm` fell from 0.63 to 0.53 s.

| Work | Change |
|---|---|
| The scheduler visits every replica of each lost server | It is told after the notices, 4,096 replicas in each iteration. No volume is evaluated meanwhile |
| Each stalled volume is reported at 150 ms, and evaluated. The leader's lateness lengthens its timeouts | Reports of a stall below 400 ms that name no server are limited to 5,000 a second |
| The exclusion closed when the adoptions had caught up, and left the remaining first requests to the leader | It stays open above 2,000 decisions a second |

## What stands in the way

- A new leader builds its state for 60,000 volumes in about 0.5 s and then applies every registration, before it can open anything.
- Adoption costs 23 to 35 µs for each chain, so at 600,000 volumes the leader is busy for 13 s, and its answers miss 0.2 s.
- Crashes that close connections arrive one by one and open no exclusion. Nor does a second fault while a record exists.
