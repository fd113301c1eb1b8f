# Measuring 0.3.0 beside Ceph

[The performance page](../../docs/performance.md#beside-ceph) has the table. This entry has the choices behind it, and what went wrong.

## The condition

The README compared fresh stores that were 25% full, without TLS, and showed Catena at 6.5 times Ceph's writes and ahead in reads. On aged stores with encryption on both sides
it has 3.4 times the writes, and is behind in reads.

| Choice | Rejected | Why |
|---|---|---|
| Three servers with eight volumes | One volume; six servers | One volume cannot have skew between volumes. With six servers, placement decides how full each is. With three, a fault touches every volume. |
| Ceph's default of 16 threads for each OSD | The 5 that six OSDs had | Its disk reads block a thread, so 15 threads could have capped its reads. The two were not compared. |
| Ceph's `secure` mode, which needs its authentication | No encryption | It is AES-128-GCM, like Catena's TLS. |
| 1 GiB of data | 10 GiB | Five systems had to fit into 15 minutes. The price is that Ceph's cache holds all of it, and that runs of 1 to 3 s do not exhaust the disk's burst. |
| A fixed window of 8 s through a fault | A window until three copies | A slow recovery would dilute its own p99. |
| 3 s of load before a hang | 1 s | The tolerance is measured only after 2.5 s. A hang after 1 s stalled guests for 319 to 379 ms, and after 4 s for 74 ms. |

## Surprises

- The untuned baseline reads small blocks faster than this version: 122,000/s against 85,800. It has no setting for its map cache, so it needs 1.0 disk read where this version
  needs 1.43. The ratios match, 1.42 and 1.43, so the disk bounds both.
- At 1,332 writes/s a server of this version uses twice the baseline's CPU time, presumably by polling, for a p50 that is 0.6 ms lower.
- Against 0.2.1, no row without a fault gained more than its spread, except the sequential reads of one fresh volume, by 22%. The longest write through a crash halved.
- Ceph took 89 to 103 s to recover 3 s of missed writes. Whether it paced itself as for a rotating disk was not investigated, so the README omits that row.
- With seed 3, `recovery_heal_times` needs 10.5 and 6.2 minutes for the two outages, where `d712349` needed at most 13 s. The zone of a seed may differ between
  the two commits. The result came too late to find the cause.

## Failures

- The first run beside the baseline stopped at `storage.map_memory`, which that commit lacks. An empty value now removes a setting.
- The last run was interrupted at its time limit, after its last measurement. The table comes from the lines that it had printed for each round.
- The output of `config_commit` and `config_status` was lost among etcd's log lines, so the docs no longer give their figures.
- The store and the front ends ran last on two and six cores beside three drills. That tripled the latency at depth 16, and gave the store alone a p99 of 1.8 to 4.2 ms, where an idle machine gave
  0.5 ms at `722d3f77`. The docs keep the idle machine's tables. A regression between the two commits is not excluded.
