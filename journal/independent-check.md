# An independent check of the promises

## Problem

The simulator and the drills were written together with the code, so they can share its wrong
assumptions. `tests/audit` was written from the mission and the user documentation alone. Its
[README](../tests/audit/README.md) lists each promise with its check. It replaces a 60-second script
that had no partition, no old disk and no pipelined request, allowed a burst of 2 s over the budget,
and could not record a request that was never answered.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| How to check linearizability | One sweep in time order. The writes to a sector are totally ordered, so each read takes the lowest version that explains it. | A general search is exponential in the unanswered writes, and trims make values repeat. The price is that two pending writes of one connection never share a sector. |
| When an unanswered write may take effect | Until a later connection's first acknowledged write, as `docs/nbd.md` promises | "At any later time" is the usual rule, and would accept a fenced gateway's late write. |
| Clocks | All clients of a volume in one process. A gateway on another host is reached over TLS. | Recorders on several hosts agree only within tens of milliseconds, which is several writes. |
| Finding a lost write before it is overwritten | Half of the reads go to the last 32 writes, and a sweep covers the rest | Reading back only at the end sees just the last version of each block. |
| Budgets | A byte counts in a window only if both samples around it lie inside, which gives a lower bound and needs no tolerance | Interpolation can accuse a correct run. The bound reads up to a fifth low: 79% where packet counters at four times the sample rate read 97%. |
| Latency of untouched volumes | Only a stall of 1 s fails | On shared cores the baseline p99 alone ranged from 3 to 111 ms. |

## What it found

**A lost config store made healthy volumes disappear.** With all three etcd directories emptied, the
leader reported the rollback and changed nothing, as documented. But gateways were answered from the
empty store, and refused every new connection with "volume does not exist" until the rebuild. No data
was lost. A store that is rolled back or not yet verified now answers with a retry-after. The first
30-minute run lost the store four times and passed, because the rebuild followed within seconds and
refused connections were not judged. The scenario now waits, and makes every client reconnect.

**A background move can stall a healthy volume for a whole config outage.** This is fixed (`delegated-change.md`). Rebalancing
started seven moves 0.4 s before all etcd members were killed and rolled back. Seven volumes stopped
within 0.6 s and stayed stalled until the run gave up after 300 s; the other nine kept serving. The
likely cause is that a move seals the chain, and only the config service can activate the next epoch.
The run ended without a rebuild, so its read-back, copy and leak checks failed too.

**The config service does not always answer within 2 s. Not fixed.** There are two cases:

- With no fault of the config service, 3 of 2,852 `catena status` calls in two runs took 2.5, 8.7 and
  22.8 s. Requests to etcd timed out and the leadership changed. etcd shared one busy disk with the
  stores and with other work, and logged syncs of 1.26 s in one of the runs.
- With one config host cut off, on separate machines, 2 of about 55 calls in each of three runs took
  over 2 s, at most 2.46 s. The check exempts faults of the config service, so no verdict shows this.

## Mistakes in the check

- The packet counters started after the wiped servers did. With `recovery.reflex` the copies were over
  by then, and the check passed at twice the budget. They now start before the fault, and read 200%.
- A connection that the gateway closed looked like one that the client abandoned, so it could not
  fail a run. It now needs a fault of a gateway.
- The recorder leaked every request buffer through `nbd.Buffer`, 3.6 GB in six minutes.
- The build without a flush was expected to return stale data at once. In its first run the power
  losses also discarded its epochs, Catena recognized the disks as old, and all 16 volumes stalled:
  a failure, but with no wrong read. After a `sync` five seconds before the power loss, the disks
  looked current, and 44,233 sector reads were wrong.

## Runs on one machine

`tests/audit/run_audit.py` on a 32-core virtual machine that other work kept busy. Stores are on disk
unless a row says tmpfs. Short trials of the harness itself are left out.

| Commit | Run | Requests | Faults | Verdict |
|---|---|---|---|---|
| `3e1df86` | `--scenario stop_config_service --outage-seconds 300`, tmpfs | 183,554 | 1 | Pass; longest small write in the outage 52 ms |
| `b15d9f7` | `--seconds 1800 --seed 11`, with 9 lone old or empty disks | 2,282,202 | 394 | Pass |
| `b15d9f7` | 4 minutes of disk and operator faults | 324,956 | 90 | Pass |
| `b15d9f7` | Disk faults with a lease of 1.5 s and a failure timeout of 0.3 s, tmpfs | 599,590 | 193 | **Fail**: the lost config store |
| `c0f1c67` | The same without that scenario, 20 minutes | 872,715 | 311 | Pass |
| `c0f1c67` | 40 volumes, a zone budget of 3 MiB/s and hold-downs of 1 to 2 s, 20 minutes, tmpfs | 1,710,188 | 346 | Pass |
| `b7bfe76` | 11 losses of the config store, after the fix, tmpfs | 230,402 | 125 | Pass |
| `12cc6e8` | 19 rounds of nearly full and full servers, tmpfs | 550,409 | 113 | Pass; lowest free space 7.8% |
| `12cc6e8` | All scenarios with buffered I/O and TLS, 25 minutes | 1,976,508 | 360 | Pass |
| `6f2939a` | `--seconds 1800 --seed 12`, with 7 lone old or empty disks | 2,254,928 | 482 | **Fail**: one status took 8.7 s. All other checks pass |
| `16e8620` | `--seconds 1080 --seed 13` | 1,313,013 | 276 | **Fail**: statuses took 2.5 and 22.8 s. All other checks pass |
| `16e8620` | The config outage of 300 s, tmpfs | 182,387 | 1 | Pass; longest small write in the outage 14 ms |
| `7122476` | Mostly losses of the config store and full servers, tmpfs; ended in the third loss | 291,906 | 31 | **Fail**: the stalled moves. No wrong read |

## Runs on separate machines

Eight virtual machines: four storage hosts with two servers each, three config hosts, and a client
host with the writing gateway. A second gateway ran on a storage host. A power loss kills a host's
processes and discards its unflushed writes. The 20 faults were five power losses each of one storage
host, of three storage hosts (whole chains), and of all storage and config hosts, and five partitions
of 8 s, of which two were one-way and two partial. The deployments of one commit ran side by side and
got the same faults.

| Commit | I/O | Requests | Faults | Verdict |
|---|---|---|---|---|
| `ea0914e` | Direct | 468,181 | 20 | Pass; longest request 9.0 s |
| `ea0914e` | Buffered | 467,256 | 20 | Pass; longest request 8.8 s |
| `16e8620` | Direct | 476,045 | 20 | Pass; longest request 8.9 s |
| `16e8620` | Buffered | 478,344 | 20 | Pass; longest request 8.7 s |
| `3e1df86` without the flush | Buffered | 210,373 | 20 | Fails, as it must: every volume is unavailable |
| `3e1df86` without the flush | Buffered | 42,407 | 1 | Fails, as it must: lost writes |

These power losses tear no 4 KiB block and keep `O_DIRECT` writes, so only the buffered runs test the
flush, and only the simulator tests torn writes.
