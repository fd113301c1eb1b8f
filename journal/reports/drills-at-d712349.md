# The drills on one machine at `d712349`

These runs showed that the stall of a mass fault and the latency of untouched volumes missed their targets, and are the
starting point of [mass-faults.md](../design/mass-faults.md).

Commit `d712349`. Real processes with stores in **tmpfs**, on a virtual machine with 32 AMD EPYC cores
that ran nothing else. Each column is one run. No run with the default policy had a wrong read, a lost write,
an error or a leak by `catena fsck`. [performance.md](../../docs/performance.md#a-full-zone) has the runs on separate machines.

**Five of the eight drills miss the target for untouched volumes' latency.** All servers share the cores, so the
work of a fault delays every volume ([journal](../design/recovery-pacing.md#what-remains-on-one-machine)).

## 900 servers

```sh
catena drill partition --servers 900 --racks 45 --capacity 32M --rate 25000 --block-skew 4 \
    --baseline 20s --tail 2s      # 60,000 volumes, 20,000 writes/s
```

| | Target | `partition`, 90 s | `rack-partition`, 90 s | `leader-partition`, 90 s | `restart`, 20 s |
|---|---|---|---|---|---|
| Untouched p99 against the baseline | 1.2x | 0.93x | **1.30x, missed** | **3.0x, missed** | **4.5x, missed** |
| The two p99 values | | 8.8, 9.4 ms | 3.4, 2.6 ms | 23, 7.7 ms | 18, 4.0 ms |
| Touched volumes' writes: p99, p99.9 | | 0.51, 1.16 s | 0.49, 1.16 s | 2.85, 4.03 s | 0.27, 0.70 s |
| Resume: p99, longest | 3, 5 s; 3 s more without the leader | 1.3, 1.8 s | 1.2, 1.8 s | 3.9, 4.3 s | |
| All servers registered | 5 s | | | | 0.2 s |
| Last chain changed | 5 s | | | | **36 s, missed** |
| New copies | 0 | 0 | 0 | 0 | 0 |
| Copied against missed | 1.2x | 0.77x | 0.78x | 0.77x | 0.98x |
| Missed share of the cut-off data | | 3.8% | 3.9% | 3.2% | 2.5% |
| Three copies after | 60 s | 40 s | 40 s | 33 s | 37 s |
| Published deadline | met | 380 s | 372 s | 163 s | 82 s |
| Highest use of any budget in 1 s | 100% | 83% | 86% | 84% | 69% |
| Lowest free space | 5% | 13.8% | 13.8% | 13.7% | 13.7% |
| Config latency: p99, longest | 200 ms, 2 s | 19, 45 ms | 14, 41 ms | **262 ms, missed**; 1,508 ms | 39, 92 ms |
| Retry-afters | 1% | 0 | 0 | 0 | 0 |

- **The 0.93x has a slow baseline,** during which the host withheld two to four cores. It withheld none during
  `rack-partition`, whose 1.30x is the better estimate for a cut. The fault-free load takes two thirds of the cores.
- The last chain waits for the pacing of rejoins. With `--set recovery.chain_changes_per_minute=720` it changed after
  6.4 s, and the untouched p99 rose 10.5 times.
- Each replica's missed blocks count until its own rejoin. Fewer are copied, because guests overwrite
  them while the catch-up waits.
- The election in `leader-partition` took 1.9 s. Its probes are included, and 7 got a stale answer. That run's
  untouched p99 comes from the 4 s after the heal, in which the cut-off gateways send 90 s of requests.

## 100 servers

```sh
catena drill loss --servers 100 --capacity 32M --rate 2800 --baseline 20s --fault 3s   # 6,666 volumes
```

The four drills ran at the same time, each on 8 cores. `partition` adds `--block-skew 4`, and all but `loss`
use the default `--fault`.

| | `partition`, 90 s | `return` | `loss` | `flapping` |
|---|---|---|---|---|
| Untouched p99 against the baseline | 1.15x | 1.08x | **1.33x, missed** | **1.69x, missed** |
| The two p99 values | 2.2, 1.9 ms | 2.1, 2.0 ms | 2.6, 2.0 ms | 3.4, 2.0 ms |
| The longest heal, and its deadline; all were met | 37 of 355 s | 3.2 of 34 s | 36 of 72 s | 15 of 61 s |
| Highest use of any budget in 1 s | 89% | 94% | 95% | 92% |
| Use of the zone's budget while work remains (target: 90%) | | | **89.3%, missed** | |
| Lowest free space | 13.9% | 11.2% | 7.7% | 13.4% |
| Config latency: p99, longest | 11, 26 ms | 12, 33 ms | 12, 24 ms | 72, 787 ms |

In `loss`, 1,064 volumes were blocked on space until the servers were added. Without the time in which
every remaining copy was blocked, the budget's use was 92.0%. Senders keep 5% of each grant as a margin for
clock drift.

## Capped links

`bench/capped_links.py build/catena 100` cuts off 9 of 30 servers for 10 s, with the default budgets and
each rack behind a FIFO link of 100 Mbit/s, of which the load takes half. It ran on 12 cores. Three copies
were restored after 30 s.

| Period | Untouched p99 of each second |
|---|---|
| Baseline, as a whole | 1.6 ms |
| The second in which touched volumes resume and send their held writes | 74 ms |
| Rejoin and catch-up | 3 to 6 ms |
| Fault and recovery, as a whole | **10 ms, 6.5x, missed** |

## The reflex policy

```sh
catena drill partition --servers 900 --racks 45 --capacity 16M --rate 12000 --fault 15s \
    --baseline 2s --tail 1s --heal-timeout 70s --set recovery.reflex=true
```

Each ran on 12 cores beside other work, which overloads it also with the default policy:

| | `partition`: default | Reflex | `restart`, `--rate 7000`: default | Reflex |
|---|---|---|---|---|
| Untouched volumes' write p99 | 0.18 s | 8.0 s | 0.09 s | 1.8 s |
| Touched volumes' write p99 | 2.1 s | 12.9 s | 0.75 s | 6.7 s |
| New copies | 0 | 68,348 | 0 | 76,065 |
| Highest use of the zone's budget in 1 s | 71% | 714% | 59% | 1,210% |
| Three copies after | 32 s | 42 s | 30 s | 20 s |
| Longest config probe | 2.9 s | 14 s | 0.7 s | 3.6 s |

On overloaded cores the probes include the probing process's own wait for a core
([journal](../design/config-availability.md)).
[recovery-guards.md](../design/recovery-guards.md) has the sweeps of fault length and load, and
the gain of each guard.
