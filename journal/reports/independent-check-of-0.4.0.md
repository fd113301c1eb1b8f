# The independent check of version 0.4.0

One tester wrote a harness for the five promises, and another ran it after the last fix of the nodes. Both are models that wrote no product code.
The harness is not in the repository. It runs the unchanged program as separate processes, and includes a copy of the [audit](../../tests/audit/README.md).

## What it records and checks

Clients use NBD, NBD with TLS and NVMe/TCP, and operators the admin token or a tenant's. The harness records every request, command and fault.
It checks the linearizability of each sector, block status, snapshots, reverts, clones, exports, fences, errors, server budgets, the 2 s of `status`,
the heal deadline, node exits, `fsck`, digests and leaks.

| Jobs | Faults | Further checks |
|---|---|---|
| 2 | Scenarios of the audit | Zone, rack and server budgets, also by packet counters; the reserve in a nearly full zone; untouched volumes; tokens' rights; exact used space |
| 2 | Power losses that drop or tear unflushed writes, a second one during the restart, hung disks | |
| 5 | Kills, pauses, cuts, lost and old disks, elections, config outages, drains, mass outages, full stores | Volumes of odd sizes up to 16 TiB |
| 1 | One long fault at a time | No request takes 5 s |
| 1 | Two link or process faults that stay | Every volume resumes within 20 s. It has only simple NBD clients, and no `fsck` |

## Runs

All used tmpfs and six shared cores of one AMD EPYC virtual machine, whose load average from other work was about 35 to 65. No job was repeated.

| Commit | Seeds from | Faults | Requests | Result |
|---|---|---|---|---|
| `7c1e1691` | 23367 | 454 | 342,257 | All 11 jobs pass |
| `94023030` | 24008 | 447 | 326,713 | All 11 jobs pass |

| Promise | Verdict on both runs |
|---|---|
| 1. An acknowledged write survives | Held: no write was lost |
| 2. Reads are current | Held: every read was linearizable |
| 3. I/O is never wrong, and untouched volumes keep their latency | Held for the answers. No write of an untouched volume took over 26 ms. **The target of 1.2 times their p99 was not checked:** it needs an idle machine, and four short samples had 1.3 to 1.9 times |
| 4. Budgets, the reserve and answers within 2 s | Held: in the audit's jobs, recovery used at most 86.4% of a budget and left 9.9% free. The longest answer took 1.02 s |
| 5. Three copies by the deadline, and no leak | Held: the longest heal took 16 s. One volume needed the operator, as below |

The harness detected all 11 of its planted faults on `7c1e1691`. They include lost writes, an ignored flush, a revert and a fence that do nothing, an exceeded budget, a leak and a missed deadline.
Its author had seen that on `f81a96cb`, where about 45 runs with 4,000 faults and 2.3 million requests had no lost write or wrong read.

## The last fixes

Separate scripts tried these on real processes, and found no regression.

| Commit | What ran |
|---|---|
| `c6e912ab` | 22 of 48 servers with 12,000 volumes failed, and then one participant crashed, hung, stopped or restarted. Volumes with a copy on another server waited for at most 1.3 s, or 2.3 s if the leader crashed too |
| `c90b7b38` | 30 servers that signals paused repeatedly, also beside nodes of 0.3.0. A hang stalled its volumes for 4.6 s, and for 4.2 s before the commit. **Failed links between servers stalled some for up to 11 s**, and 12 s before it |
| `94023030` | 18 creations and clonings while the leader crashed, hung or was cut off. Each succeeded once, and both gateways opened a new volume at once. The three creations whose leader hung took 15 s, and the others at most 4 s |
| `4ff890c5`, `016fdae5`, `03325219` | Fences and attachments in format 2, rebalancing beside a preserved replica, and a tenant's creations at its limit while the leader crashes |
| `abfbcdf0`, `2d5107fd`, `ab3d66a5` | Only random faults, which may not have reached the changed code: damage with a scrub every second, and restarts of three servers. The harness failed the latter for three clones that were rightly refused with too few servers |

## What it does not check

- Separate machines, real disks, a real power loss, booted guests, or more than nine servers.
- Discards at a power loss, because its volatile disks received none.
- After `server skip` it runs the `volume confirm --accept-loss` that the status advises for a probably unacknowledged write, and still checks the data. That happened once on `7c1e1691`.
- The job with full stores permits any `ENOSPC`, and checks neither the reserve nor the deadline.
- Its profiles for rebuilds and upgrades are not among the 11 jobs.
