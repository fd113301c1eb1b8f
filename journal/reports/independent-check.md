# An independent check of the promises

## Problem

The simulator and the drills were written together with the code, so they can share its wrong
assumptions. `tests/audit` was written from the five promises and the user documentation alone. Its
[README](../../tests/audit/README.md) lists each promise with its check. It replaces a 60-second script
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
| Hitting a chain change, which takes milliseconds | Poll the leader's count of changes every 0.5 ms, pause the victims by their pids at a random count, and then inject the real fault | A command takes 50 ms, and random times hit such a change only once in the earlier runs. This method stalled the old code in its first run. |
| Reading a write whose commit message is delayed | One idle volume, whose client fails members right after its last write | On a busy volume the next write carries the commit. |
| A stale answer of the config service | It counts as an answer only in a fault of the config service. At other times it fails the run. | Accepting exit status 3 everywhere would pass a service that never has a leader. |
| Finding an unmarked stale answer | 18 open connections to each replica read a number that is written continuously. Most wait up to 4 s between reads. | A command once a second reads too rarely. A paused leader blocks a busy connection before it has a successor, so that read may legally be old. |
| A slow server | Its process runs for 10 ms between pauses of 0.5 s | A longer pause is a failure. A capped link was not tried; `bench/saturated_links.py` does that. |
| Latency of untouched volumes | Only a stall of 1 s fails | On shared cores the baseline p99 alone ranged from 3 to 111 ms. |

## What it found

**A lost config store made healthy volumes disappear.** With all three etcd directories emptied, the
leader reported the rollback and changed nothing, as documented. But gateways were answered from the
empty store, and refused every new connection with "volume does not exist" until the rebuild. No data
was lost. A store that is rolled back or not yet verified now answers with a retry-after. The first
30-minute run lost the store four times and passed, because the rebuild followed within seconds and
refused connections were not judged. The scenario now waits, and makes every client reconnect.

**A background move stalled healthy volumes for a whole config outage.** Rebalancing
started seven moves 0.4 s before all etcd members were killed and rolled back. Seven volumes stopped
within 0.6 s and stayed stalled until the run gave up after 300 s; the other nine kept serving. The
likely cause is that a move seals the chain, and only the config service can activate the next epoch.
The run ended without a rebuild, so its read-back, copy and leak checks failed too. The head now
[runs such changes](../design/delegated-change.md), and no volume stalled in any outage of 300 s that began during
rebalancing.

**The config service did not always answer within 2 s.** There were two cases:

- With no fault of the config service, 3 of 2,852 `catena status` calls in two runs took 2.5, 8.7 and
  22.8 s. Requests to etcd timed out and the leadership changed. etcd shared one busy disk with the
  stores and with other work, and logged syncs of 1.26 s in one of the runs.
- With one config host cut off, on separate machines, 2 of about 55 calls in each of three runs took
  over 2 s, at most 2.46 s. The check exempted faults of the config service, so no verdict showed this.

Now any replica answers reads, and the check judges those faults too. The slowest of over 33,000 reads took
1.84 s. With no reachable replica, a read takes up to 5 s. A busy disk under etcd still shows: one read
was answered as stale after 1.53 s, and one `tenant create` took 2.71 s. Both fail their runs.

**Resets of the leader's connections stalled healthy volumes.** With 2% of the leader's packets answered by
a TCP reset and every data link intact, the leader took closed heartbeat connections for failed servers. It
changed 22 to 66 working chains in 8 s, and volumes stalled for up to 1.7 s. After the fix it changed none in 16
such faults.

**After a second rebuild, a new volume never became active.** The store was lost and rebuilt, volumes were
created and deleted, and the store was lost and rebuilt again. Servers report only live volumes, so the second
rebuild handed out the deleted volumes' ids again. `create_volumes_after_rebuilds` reproduces it, and passes now that
each further rebuild skips more ids.

**The leader showed changes that it then lost.** It applied a change in memory before the commit, and answered
reads from that state without a mark. A quota that was never acknowledged was read 25 times in 0.3 s from a leader that
had just lost its etcd links, and the successor then returned the previous one. That happened in three leader faults of
one run. No acknowledged change was missing. Answers now show only committed changes, and 45,000 unmarked
answers under the same faults were current.

**A small zone never paced its rejoins.** With a limit of 6.7 chain changes a second, and the median write seven times
slower than before the fault, about 980 changes ran in under 3 s. No check failed, because the deadline held; the
heal was suspiciously short. The zone had too few latency samples to count as writing. The same scenario now heals in
122 s, within its deadline.

**A volume can stall for a second after a partition has healed. Not fixed.** It happened once. Writes
stopped 0.4 s after a server returned from a partition of 1.6 s, and resumed 1.13 s later, just after another
server's old connection to it had timed out. The likely cause is that the server rejoined the chain over that connection.

## Mistakes in the check

- The packet counters started after the wiped servers did. With `recovery.reflex` the copies were over
  by then, and the check passed at twice the budget. They now start before the fault, and read 200%.
- A connection that the gateway closed looked like one that the client abandoned, so it could not
  fail a run. It now needs a fault of a gateway.
- The recorder leaked every request buffer through `nbd.Buffer`, 3.6 GB in six minutes.
- Rebalancing began between the last status and the shutdown, and its fourth replicas looked like a leak.
  A run now turns rebalancing off and waits for healing before it stops.
- The first version of the 2 s check also judged reads while no replica was reachable, which no document
  promises.
- The first check of automatic drains cancelled one drain 0.5 s after a second server had stopped being slow, and
  did not expect that server's drain, which only the limit had prevented. It now cancels while the server is
  still slow, and requires the drain.
- One trial of `pace_rejoins` created 1,500 volumes, more than the stores' replica limit allows.
- The build without a flush was expected to return stale data at once. In its first run the power
  losses also discarded its epochs, Catena recognized the disks as old, and all 16 volumes stalled:
  a failure, but with no wrong read. After a `sync` five seconds before the power loss, the disks
  looked current, and 44,233 sector reads were wrong.

## Runs on one machine

`tests/audit/run_audit.py` on a 32-core virtual machine that other work kept busy. Stores are on disk
unless a row says tmpfs.

### Before the scenarios for moves

Short trials of the harness itself are left out.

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

### With them

Every run is listed. "Moves" counts the faults that began during a drain, rebalancing, rejoin or replacement.
No run had a wrong read, apart from those that lose writes on purpose.

| Commit | Run | Requests | Faults | Moves | Verdict |
|---|---|---|---|---|---|
| `1faff9f` | Config outage during rebalancing, tmpfs | 426,204 | 2 | 1 | Fails, as it must: a volume stalls until the run ends |
| `58d7a66` | Trial: config hosts, and an outage during rebalancing, tmpfs | 65,968 | 6 | 1 | **Fail**: reads took 5 s with no reachable replica, a mistake of the check |
| `58d7a66` | Trial: config faults during moves, tmpfs | 91,560 | 10 | 4 | Pass |
| `58d7a66` | Trial: member faults and a lost store during moves, tmpfs | 88,895 | 13 | 3 | **Fail**: the move at shutdown, a mistake of the check |
| `58d7a66` | Trial: faults after a last write, tmpfs | 24,399 | 8 | 0 | Pass |
| `7d18864` | Config faults, 330 s, tmpfs | 436,908 | 53 | 12 | Pass |
| `7d18864` | Member faults during moves, 330 s, tmpfs | 436,919 | 76 | 20 | Pass |
| `7d18864` | The same and faults after a last write, 330 s | 418,202 | 81 | 11 | Pass |
| `7d18864` | `--seconds 400 --seed 24`, tmpfs | 481,902 | 114 | 5 | Pass |
| `fe548e4` | Member faults in epochs that the config service missed, 360 s, tmpfs | 510,250 | 95 | 22 | Pass |
| `fe548e4` | The same and config faults during moves, 360 s | 548,801 | 58 | 20 | **Fail**: the stale answer after 1.53 s |
| `fe548e4` | Faults during moves with a lease of 1.5 s and a failure timeout of 0.3 s, 360 s, tmpfs | 430,760 | 100 | 13 | Pass |
| `fe548e4` | Each scenario once, tmpfs | 765,629 | 144 | 10 | Pass |
| `fe548e4` | Checkpoints, 100 s, tmpfs | 216,430 | 21 | 0 | Pass |
| `fe548e4` | Checkpoints, once | 91,129 | 7 | 0 | Pass |
| `6696460` | Commands during moves, 300 s, tmpfs | 439,466 | 56 | 18 | Pass |
| `6696460` | 40 volumes, a zone budget of 6 MiB/s and hold-downs of 1 to 2 s, 600 s, tmpfs | 814,045 | 122 | 9 | Pass |
| `6696460` | Buffered I/O and TLS, 600 s | 784,021 | 123 | 16 | Pass |
| `6696460` | Budgets, space and damage, 300 s, tmpfs | 445,660 | 54 | 0 | Pass; 92.7% of the budget on the network, 8.1% free |
| `9a637db` | Config outage of 300 s during rebalancing, tmpfs | 435,504 | 2 | 1 | Pass; longest small write 810 ms |
| `9a637db` | Config faults, 400 s, tmpfs | 593,277 | 58 | 16 | **Fail**: the leader's resets |
| `6069bcd` | Overlapping and disk faults at 300 requests/s, 420 s, tmpfs | 127,728 | 139 | 0 | Pass |
| `6069bcd` | Six servers, faults during moves and after a last write, 420 s, tmpfs | 551,372 | 110 | 10 | Pass |
| `bba3eee` | `reset_leader_connections`, 90 s, tmpfs | 148,821 | 4 | 0 | **Fail**: the leader's resets |
| `8eb36c5` | `--seconds 1500 --seed 101` | 1,857,406 | 280 | 22 | **Fail**: the leader's resets, and the `tenant create` of 2.71 s |
| `8eb36c5` | `--seconds 1500 --seed 102`, tmpfs | 1,899,047 | 351 | 29 | Pass |
| `8eb36c5` | Config outage of 300 s during rebalancing, tmpfs | 470,991 | 2 | 1 | Pass; longest small write 87 ms |
| `603aab4` | `--seconds 1260 --seed 111`, tmpfs | 1,580,434 | 273 | 27 | **Fail**: the stall after a partition |
| `603aab4` | Config outage of 300 s during rebalancing, tmpfs | 464,074 | 2 | 1 | Pass; longest small write 289 ms |
| `328c96a` | `reset_leader_connections`, 180 s, tmpfs | 231,418 | 16 | 0 | **Fail**: three reads took up to 1.02 s. No chain changed; the load average was 120, and nearly all volumes were slow at once |
| `328c96a` | Each scenario once, tmpfs; ended in the third last | 715,016 | 137 | 11 | **Fail**: the volume that never became active |
| `328c96a` | `--seconds 720 --seed 122` | 840,994 | 169 | 10 | Pass |
| `328c96a` | Config outage of 300 s during rebalancing, tmpfs | 406,231 | 2 | 1 | Pass; longest small write 685 ms |
| `328c96a` | `roll_back_cluster`, tmpfs | 10,796 | 3 | 0 | Fails, as it must: 18,438 wrong sector reads, and lost tenants |
| `328c96a` | `measure_recovery_traffic` with `recovery.reflex`, tmpfs | 8,241 | 2 | 0 | Fails, as it must: 200% of the budget |
| `328c96a` | `create_volumes_after_rebuilds`, tmpfs | 2,861 | 6 | 0 | **Fail**: the volume that never became active |
| `b8d43a4` | The same | 2,679 | 6 | 0 | Pass |
| `b8d43a4` | The same and `lose_config_store`, 200 s, tmpfs | 57,681 | 66 | 0 | Pass |
| `b8d43a4` | A third of the 32 scenarios, 510 s | 731,242 | 130 | 6 | Pass |
| `b8d43a4` | The second third, 510 s, tmpfs | 677,583 | 143 | 9 | Pass; 92.1% of the budget on the network |
| `b8d43a4` | The last third, 510 s, tmpfs | 769,483 | 112 | 10 | Pass; 7.6% free |
| `b8d43a4` | Config outage of 300 s during rebalancing, tmpfs | 475,207 | 2 | 1 | Pass; longest small write 13 ms |
| `b8d43a4` | `reset_leader_connections`, 180 s, tmpfs | 294,250 | 17 | 0 | Pass; longest small write 15 ms |
| `b8d43a4` | `roll_back_cluster`, tmpfs | 12,353 | 3 | 0 | Fails, as it must: 21,307 wrong sector reads, and lost tenants |

The runs of `b8d43a4` had little other work beside them. Its three thirds ran side by side, and together ran every
scenario at least once.

### With the scenarios for stale answers, drains and pacing

Every run is listed. All kept their stores and etcd's data in **tmpfs**, where other work on the disk cannot stall
them, and shared 20 cores with each other and with other work.

| Commit | Run | Requests | Faults | Verdict |
|---|---|---|---|---|
| `9004914` | The 32 earlier scenarios, in five runs | 891,410 | 146 | Pass |
| `9004914` | The first three scenarios for stale answers | 128,839 | 11 | Pass |
| `9004914` | Volume changes during moves, backlogs and rejoins | 185,774 | 18 | Pass |
| `9004914` | The first check of automatic drains | 167,612 | 2 | **Fail**: a mistake of the check |
| `9004914` | `drain_slow_servers` | 179,516 | 2 | Pass |
| `9004914` | The same with `recovery.automatic_drain=false` | 189,093 | 1 | Fails, as it must: no drain |
| `9004914` | `depose_leaders_under_reads`, `--seconds 130 --seed 214` | 274,707 | 41 | **Fail**: the uncommitted changes |
| `9004914` | The same for volumes and settings, 200 s | 343,600 | 48 | **Fail**: the same |
| `811164a` | `cut_leader_from_etcd` and `slow_down_etcd` | 51,182 | 2 | Fails, as it must: 5 of 17 reads were unconfirmed |
| `abb14aa` | `resume_volumes` with `failure_timeout=7s` | 16,031 | 1 | Fails, as it must: requests waited for 8 s |
| `abb14aa` | `rebuild_changed_volumes`, altered to roll back the servers too | 38,488 | 7 | Fails, as it must: the old size and limit |
| `abb14aa` | Volume changes and fencing during moves, 140 s | 265,949 | 27 | Pass |
| `abb14aa` | Six trials of `pace_rejoins`, with 16 to 1,116 volumes | 335,540 | 120 | Pass, but no rejoin was paced |
| `abb14aa` | A trial with 1,500 volumes | 3,703 | 0 | **Fail**: a mistake of the check |
| `d712349` | `--seconds 1320 --seed 301`, one continuous run of 23 minutes | 1,900,975 | 254 | Pass; 90.3% of the budget on the network, 7.9% free, slowest read of the config service 1.05 s |
| `d712349` | 41 scenarios once each, in two runs | 1,397,050 | 202 | Pass |
| `d712349` | The other two: reads of volumes and settings, 400 s | 601,343 | 88 | Pass; 32,543 unmarked answers, and 3,173 marked ones that were out of date |
| `d712349` | `depose_leaders_under_reads`, `--seconds 130 --seed 214` | 272,042 | 41 | Pass; 12,437 unmarked answers |
| `d712349` | `cut_leader_from_etcd` and `slow_down_etcd`, 120 s | 185,152 | 8 | Pass |
| `d712349` | `pace_rejoins` | 196,729 | 6 | Pass; healed in 122 s |
| `d712349` | Faults and volume changes during moves, with buffered I/O and TLS, 480 s | 721,372 | 105 | Pass |
| `d712349` | Config outage of 300 s during rebalancing | 460,981 | 2 | Pass; longest small write 95 ms |
| `d712349` | `roll_back_cluster` | 11,166 | 3 | Fails, as it must: 8,347 wrong sector reads, and lost tenants |
| `d712349` | `measure_recovery_traffic` with `recovery.reflex` | 9,848 | 2 | Fails, as it must: 200% of the budget |

## Runs on separate machines

Eight virtual machines: four storage hosts with two servers each, three config hosts, and a client
host with the writing gateway. A second gateway ran on a storage host. A power loss kills a host's
processes and discards its unflushed writes. The 20 faults were five power losses each of one storage
host, of three storage hosts (whole chains), and of all storage and config hosts, and five partitions
of 8 s, of which two were one-way and two partial. The deployments of one commit ran side by side and
got the same faults.

From `7d18864` on, a drain or a readmission started about 0.4 s before most faults. The 25 faults were 15 power
losses (4 of one storage host, 4 of three, 2 of all config hosts and 5 of all of them), 9 partitions, of which 4 cut
off config hosts alone, and 10 s with 20 disk operations per second on the config hosts. A preloaded library
dropped the flushes.

On `d712349` there were 20 faults, each just after a drain or a readmission: 11 power losses (3 of one storage host,
4 of all four, 1 of the config hosts and 3 of all of them), 7 partitions, a pause of two hosts, and the slow disks. After
two of the power losses a host returned on empty disks, and after one on disks that were two minutes old. Each host had
two cores, and the client four. The run without the flush was not repeated.

| Commit | I/O | Requests | Faults | Verdict |
|---|---|---|---|---|
| `ea0914e` | Direct | 468,181 | 20 | Pass; longest request 9.0 s |
| `ea0914e` | Buffered | 467,256 | 20 | Pass; longest request 8.8 s |
| `16e8620` | Direct | 476,045 | 20 | Pass; longest request 8.9 s |
| `16e8620` | Buffered | 478,344 | 20 | Pass; longest request 8.7 s |
| `3e1df86` without the flush | Buffered | 210,373 | 20 | Fails, as it must: every volume is unavailable |
| `3e1df86` without the flush | Buffered | 42,407 | 1 | Fails, as it must: lost writes |
| `7d18864` | Direct | 161,611 | 7 | Pass. A quoting error damaged five event lines, whose nodes were restored from the fault plan |
| `7d18864` | Buffered | 163,212 | 7 | The same |
| `7d18864` without the flush | Buffered | 54,004 | 1 | Fails, as it must: 19,516 wrong sector reads |
| `603aab4` | Direct | 414,339 | 25 | Pass; longest request 13.7 s, slowest read of the config service 1.53 s |
| `603aab4` | Buffered | 413,142 | 25 | Pass; 13.6 s and 1.53 s |
| `603aab4` without the flush | Buffered | 22,901 | 1 | Fails, as it must: 16,714 wrong sector reads |
| `d712349` | Direct | 560,956 | 20 | Pass; longest request 14.3 s, slowest read of the config service 1.42 s |
| `d712349` | Buffered | 553,686 | 20 | Pass; 14.4 s and 0.91 s |

These power losses tear no 4 KiB block and keep `O_DIRECT` writes, so only the buffered runs test the
flush, and only the simulator tests torn writes.

## Version 0.2.0

The check was again extended from the user documentation by someone who changed no product code. Unlike the first
time, that person also read the diffs of the product's tests, to review every check that had changed.

### Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Several clients of one volume | Each guest is a process that takes requests through a pipe, and the parent records the times | All recorded clients were one process, and so one session: the old audit could not see a fault of per-client fencing. A clock in each guest would need synchronizing. |
| Ordering their writes | A version is the guest's rank and then a counter, and `volume attach` gives a new rank | The sweep needs a total order per sector, and fences provide exactly that. |
| When `EPERM` is legal | Only after a later guest has begun to write, or an attach has begun | Allowing it during the whole scenario would accept a fence of the rightful writer. |
| Accepted losses | A scratch volume with the exact expected content | A history that loses writes on purpose is not linearizable. |
| The p99 of untouched volumes | Judged by phase, and not applicable if two periods without a fault differ by 20% | A fixed verdict on shared cores measures the neighbors. |

The new checks were first run on `f22f599`, where they must fail. Fenced writes succeeded (4,617 violations), a deleted
volume's client wrote the next volume of its name, discarded writes returned, a growing volume took servers to 1% free, and one
client added 917 MiB to a gateway. `lose_blocks`, `salvage_volume`, `rebuild_without_servers`, `lose_racks`, `interrupt_imports`,
`migrate_tls_guests`, `migrate_guests_during_rebuild` and `isolate_tail_from_servers` have no such run.

### What it found

**After a rebuild, a config outage stalled healthy volumes again.** The leader ran each volume's first change after a
rebuild itself, however much later that came. Three of 16 volumes stalled for the whole outage when it began during
rebalancing, in two runs of two. `29dd4a9` delegates that change too.

**The status said `ok` while writes waited.** After a restart of the whole cluster, the writes of two volumes resumed up to 1.3 s
after the status had become `ok`. It happened once, on `ff23bf6`. The cause is not established.

### Mistakes in the check

- `lose_servers_without_space` waited until no grant was active. The scrub now runs beside blocked recovery, so it
  waited forever. It now waits until no space is reserved and at most the scrub's share of the budget is granted.
- The first memory check passed on `f22f599`, because it read holes, whose replies have no payload.
- A fence that did not outlast `volume confirm` was reported against a commit that had fixed it. The binary was stale: it was
  `f7f83dc`. That run now shows that the check can fail.
- `stop_reading_replies` closed its sockets without a disconnect, so the next scenario's volume of the same name gave that
  process `EIO`, as documented. Its volume now has a name of its own.

### Runs before the final code

On one 32-core virtual machine with a load average of 30 to 85 from other work, in tmpfs unless a row says disk. Every run is counted.

| Commit | Runs | Requests | Faults | Verdict |
|---|---|---|---|---|
| `95ac95c` | 10 with the earlier and the first new scenarios, one after an upgrade | 852,212 | 369 | Pass |
| `95ac95c` | The upgrade and 11 scenarios, on disk | 101,830 | 52 | Pass |
| `95ac95c` | `lose_servers_without_space` | | | Stopped: the mistake above |
| `95ac95c` | Two with a config outage after a rebuild | | | **Fail**: the stall; stopped by hand |
| `f7f83dc` | 7, including that sequence | 582,194 | 285 | Pass |
| `f7f83dc` | `confirm_old_disk` with a fenced guest, and three variants | | | Fails, as it must |
| `ff23bf6` | 3 with attachments and revoked leases | 693,787 | 169 | Pass |
| `ff23bf6` | Rollbacks, old disks and imports | 103,375 | 54 | **Fail**: the early `ok`. All other checks pass |
| `dffa8e1` | 2 with crashes and `storage.map_memory = 32K`, one on disk | 543,345 | 115 | Pass |
| `dffa8e1` | A fence after a lone old disk whose two peers were wiped | 4,341 | 12 | Pass, without the timing checks |
| `d5a4286` | 3 with the new failure detection, drains and paced rejoins | 377,430 | 55 | Pass |
| `a7be2c5` | 4 with earlier scenarios | 862,282 | 186 | Pass |
| `a7be2c5` | The upgrade, tenants and `measure_untouched_latency`, at a load average of 78 | 155,035 | 17 | **Fail**: the reused name above, and an untouched p99 of 1.22x in the outage. The onset had 0.50x, so noise exceeded the limit |
| `a7be2c5` | The two scenarios of that name, corrected | 46,334 | 0 | Pass |
| `4e01d16` | The nine runs of the next section, with seeds 91 to 99 | 1,733,494 | 357 | Pass |

### The whole check on `673fc6b`

Nine runs side by side, with `--rate 1000` and the seeds 101 to 109, at a load average of about 40. Eight used tmpfs and together ran 57
scenarios once each: all but `roll_back_cluster` and `measure_untouched_latency`. The ninth repeated eight of them on disk. That
one and one other began with the upgrade from `f22f599`.

| | Result |
|---|---|
| Verdict | All nine pass |
| Requests; faults | 1,776,675; 329 |
| Wrong reads, fenced writes that succeeded, unexpected errors, leaks, missed heal deadlines | 0 |
| Highest use of a budget, on the network | 92.2% |
| Lowest free space | 8.1% |
| Slowest answer of the config leader; of any replica during faults of the config service | 0.34 s; 1.56 s |

There was no run on separate machines, so no real power loss tested this version's store. Each scenario ran only once or twice
on this commit, which can miss a rare interleaving.

`measure_untouched_latency` then ran alone on the idle machine, once, in tmpfs at 1,500 requests/s. It passes: against a baseline
p99 of 1.7 ms, the onset had 0.96x, the outage 0.92x and the heal 0.98x. That is one failed server of eight under a light load,
and says nothing about a storm at peak.

`5032f44` afterwards changed the placement of new volumes. On `776126b`, which includes it, three runs repeated the six scenarios
`lose_servers_without_space`, `grow_thin_volume`, `fail_full_servers`, `lose_racks`, `overlap_faults` and `reuse_volume_name`, with
161,259 requests and 24 faults. All pass.
