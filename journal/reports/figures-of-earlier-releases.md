# The figures of earlier releases

These sections stood in the docs until 0.3.0, and the last three until 0.4.0. Each names the commit that it measured, and its commands are those of that
commit. [The performance page](../../docs/performance.md) has the current figures. The comparison with Vitastor and with
nbdkit was not repeated.

## A cluster on one machine

Commits `5c5d6a6` and, for "Other operations", `d712349`. The machine is a 32-core virtual one (AMD EPYC) with one virtio disk and no other work.
Six servers and eight gateways share one machine and its disk, and talk over loopback, without TLS
unless noted. There are 8 prefilled volumes of 128 MiB with three copies each, on stores that are 25%
full. Checksums are on, and every write is durable when it is acknowledged.

```sh
make build && scripts/install-packages.sh $(cat bench/packages.txt)
bench/compare.py --small --seconds 1 --write-limit 500   # Catena, Ceph, nbdkit and plain files, alternately
bench/roofline.py      # the disk's limits
bench/failover.py      # stalls after a server fails
bench/operations.py    # copies, block status, trim, 60,000 volumes, idle footprint
bench/lone_write.py    # packets and CPU time of an unbatched write; needs root
```

A cell is the median of three rounds of 1 to 2.5 s, with the worst round in parentheses. The host is
shared, and at times it withheld CPU time or slowed the disk severalfold, so compare figures only within
one table. `--write-limit` pauses between measurements, because the disk falls to about 550 MiB/s after
sustained writes. Catena and nbdkit are driven through NBD on Unix sockets by
[`catena bench`](../../docs/performance.md#the-load-generator), which verifies every read. Ceph 16.2 and the plain files
(`O_DIRECT`, `O_DSYNC`) are driven by fio. nbdkit reads from the page cache.

These figures omit the wait of each read for the [other members](../../docs/architecture.md#reads), which adds 25 to 45 µs on loopback.

### Targets

| Target | Result | |
|---|---|---|
| Write p50 and p99 at depth 1: 2.5x below Vitastor | 2.8x and 2.9x | met |
| Write p50 at most 1.5x one nbdkit copy | 1.50x, and 1.53x for the worst rounds | at the limit |
| 80,000 writes/s on disk | 109,000 uniform, 104,000 Zipf | met |
| The same at 7x Ceph | 7.9x uniform (5.8x in Ceph's best round), 6.6x Zipf | met for uniform only |
| Writes on tmpfs 5x Vitastor | 6.3x | met |
| Server CPU per write on tmpfs 5x below Vitastor | 8.4x | met |
| Reads on tmpfs 2x Vitastor | 3.1x | met |
| 4 KiB reads at 90% of plain files | 86% Zipf, 76% uniform | missed |
| 1 MiB writes at 85% of a third of plain files | 85% | at the limit |
| 1 MiB reads at 85% of plain files | 73% | missed |
| One volume at depth 16: 25,000 writes/s | 24,900, 26,500 and 27,200 in three runs | at the limit |
| Half of peak: p99 at most 3x and p99.9 at most 8x the median at depth 1 | 12x and 16x | missed |
| A quiet volume beside bulk writers and trimmers: p99 at most 2x | 2.2x on their gateway, 2.0x on another | missed on their gateway |

"At the limit" means that the rounds fall on both sides of the target.
[The journal](performance-limits.md) explains what bounds these and the missed targets.

### On disk

Requests are 4 KiB, at depth 32 on each of the 8 volumes, unless the row says otherwise. The host withheld
65 s of CPU time in the 405 s of this run.

| | Catena | Ceph | nbdkit, one copy | Plain files, one copy |
|---|---|---|---|---|
| Write at depth 1, p50, µs | 356 (377) | 2,474 (2,769) | 238 (246) | 173 (177) |
| Write at depth 1, p99, µs | 582 (614) | 4,014 (4,686) | 582 (598) | 371 (387) |
| Read at depth 1, p50, µs | 119 (141) | 432 (469) | 51 (52) | 69 (77) |
| Writes/s, Zipf 0.99 | 104,000 (92,900) | 15,900 (14,000) | 29,100 (27,400) | 42,000 (25,900) |
| p99 of those, ms | 4.0 (4.3) | 25.8 (27.4) | 14.2 (15.7) | 13.3 (14.9) |
| Writes/s, uniform | 109,000 (93,000) | 13,800 (13,300) | 28,400 (24,300) | 50,900 (47,400) |
| Writes/s, one volume at depth 16 | 24,900 (24,000) | 3,100 (3,000) | 19,300 (18,400) | 37,400 (34,300) |
| Reads/s, Zipf 0.99 | 138,000 (136,000) | 119,000 (106,000) | 488,000 (461,000) | 161,000 (139,000) |
| Reads/s, uniform | 113,000 (107,000) | 84,800 (63,800) | 479,000 (463,000) | 149,000 (133,000) |
| Writes/s of 512 bytes | 52,300 (49,100) | 9,600 (9,000) | 29,300 (27,000) | 51,600 (29,400) |
| Writes/s of 3.5 KiB, unaligned | 36,400 (34,800) | 7,000 (5,400) | 26,200 (24,400) | 47,400 (40,400) |
| 16 KiB writes, MiB/s | 767 (616) | 221 (167) | 309 (293) | 699 (590) |
| 64 KiB writes at depth 16, MiB/s | 763 (667) | 382 (269) | 284 (187) | 1,629 (1,536) |
| 1 MiB sequential writes at depth 4, MiB/s | 785 (167) | 173 (149) | 952 (838) | 2,773 (2,047) |
| 1 MiB sequential reads at depth 4, MiB/s | 2,201 (1,408) | 2,295 (2,181) | 4,857 (4,530) | 3,032 (2,565) |

The 1 MiB writes met the slowed disk in Catena's worst round and in at least two of Ceph's. The 1 MiB reads follow
the sequential writes; randomly overwritten data [reads more slowly](../design/store-ageing.md).

The disk's limits, from `bench/roofline.py`, which uses one file of 4 GiB and ordinary memory pages:

| Requests | Measured | Bound for three copies |
|---|---|---|
| Durable 8 KiB writes, 3 writers | 9,800/s | 306 µs for a write at depth 1 |
| Durable 64 KiB writes, 6 writers | 754 MiB/s | 64,000 writes/s in batches of 16 |
| Durable 256 KiB writes, 6 writers | 1,642 MiB/s | 140,000 writes/s in batches of 64 |
| Durable 2 MiB writes, 6 writers | 1,473 MiB/s | 491 MiB/s |
| Uniform 4 KiB reads | 115,000/s | |
| 1 MiB reads | 1,508 MiB/s | |

### On tmpfs

tmpfs removes the disk, and with it durability, to show the cost of the software. Add
`--directory /dev/shm --prefills 7`. The blocks follow Zipf 0.99.

| | Catena | With TLS (`catena,force_tls=true`) |
|---|---|---|
| Write at depth 1, p50 | 87 (93) µs | 133 (137) µs |
| Writes/s | 326,000 (323,000) | 169,000 (158,000) |
| Server CPU per write, all three copies | 18 (18) µs | 35 (38) µs |
| Reads/s | 869,000 (864,000) | 581,000 (566,000) |

### Vitastor

Vitastor 3.2.3 is not in Debian, so the scripts do not start it. It was built from source and run
alternately with Catena for five rounds, on a second machine of the same kind with some background work. It had 6 OSDs,
24 placement groups, 3 copies, `immediate_commit=all`, `data_io=directsync` on disk and zero-copy send off, and was
driven by its own fio engine. Throughput rows use Zipf 0.99.

| | | Catena | Vitastor |
|---|---|---|---|
| Disk | Write at depth 1, p50 | 360 (410) µs | 1,004 (1,057) µs |
| | Write at depth 1, p99 | 582 (745) µs | 1,679 (1,712) µs |
| | Writes/s | 118,000 (109,000) | 6,700 (4,400) |
| | Reads/s | 135,000 (124,000) | 115,000 (112,000) |
| tmpfs | Writes/s | 298,000 (290,000) | 47,100 (45,100) |
| | Server CPU per write, all three copies | 19 (20) µs | 160 (167) µs |
| | Reads/s | 677,000 (643,000) | 216,000 (207,000) |

### Open loop

Latency runs from each request's scheduled arrival. All rows are on disk. The median at depth 1 was
311 µs in this run.

| Load | p50 | p99 | p99.9 |
|---|---|---|---|
| 1,000 writes/s over 8 volumes | 0.85 (0.88) ms | 1.6 (1.6) ms | |
| The same with TLS | 1.2 (1.2) ms | 2.3 (2.3) ms | |
| Half of peak: 32,000 requests/s, 512 B to 64 KiB, 30% reads, skewed | 1.6 (1.6) ms | 3.8 (4.0) ms | 5.0 (6.2) ms |

Such a lone write costs 480 (480) µs of server CPU for its three copies, and 637 (642) µs with TLS. It is
slower than the closed loop at depth 1, because idle threads sleep and each hop wakes one. A busy thread
polls instead, and then uses a whole core (`max_poll_duration` in [settings](../../docs/settings.md)).

`bench/lone_write.py` gives each volume and connection the request rate of the full zone: 100 servers on
tmpfs, 1,670 volumes, 11,100 writes/s, TLS. One run of 5 s, in which the host withheld CPU time.

| Per write | |
|---|---|
| Packets that the servers send, with TCP's acknowledgments | 5.7 |
| Packets that the gateways send | 1.6 |
| Server wake-ups | 3.6 |
| Server CPU | 584 µs |
| Gateway CPU | 175 µs |

### Large transfers beside small ones

Reads and writes above 64 KiB yield while any volume of the zone sends only smaller requests. Gateways
then keep fewer of them in flight, and pause between them while a server's disk takes longer than 1.25 ms for a
sync or about 0.75 ms for a read, or than a multiple of its own best latency. A pause lasts at most 20 ms. This starts within about half a second,
and ends within two seconds of the last small request.

A request of up to 32 KiB overtakes the waiting large ones of its own volume, unless it overlaps an earlier write.
Requests of up to 64 KiB never yield: four volumes that write 64 KiB at depth 64 raise the others' p99 about tenfold.
`bench/fair_sharing.py` measures these cases.

The quiet volume takes 500 writes/s. The bulk volumes send unlimited 1 MiB requests at depth 16, and a
tenth of the seven writers' requests are trims. The first second is not measured.

| Beside | Quiet p50, ms | Quiet p99, ms | Bulk MiB/s |
|---|---|---|---|
| Nothing | 0.78 (0.85) | 1.5 (1.6) | |
| Seven writers on its gateway | 1.0 (1.1) | 3.3 (3.4) | 270 (238) |
| Seven writers on other gateways | 1.1 (1.1) | 2.9 (3.2) | 314 (284) |
| One writer on another gateway | 1.3 (1.3) | 2.4 (2.9) | 442 (424) |
| Seven readers on other gateways | 3.0 (3.4) | 7.1 (7.7) | 1,256 (1,243) |

Seven bulk writers pay with about two thirds of their bandwidth.

### Other operations

Single runs, including the start of the client program.

| Operation | Result |
|---|---|
| `qemu-img convert` of 512 MiB into a volume | 1.1 s |
| `nbdcopy` of 512 MiB in, and out | 1.2 s, 0.37 s |
| `nbdinfo --map` of 1 TiB with 512 MiB written, and with 20,000 scattered blocks | 0.03 s, 0.05 s |
| `qemu-img map` of the latter, which asks for each of 40,000 extents separately | 3.6 s |
| Trim of either volume | 0.4 s |
| Opening an idle volume and writing 4 KiB | 9 ms |
| Creating, listing and deleting 60,000 volumes on 60 servers | 2.3 s, 0.6 s, 0.7 s |
| Idle server, in the 5 s after its first volumes are created | 0.07% of a core; 18.4 MiB resident, or 5.0 MiB with shared pages divided |

## Slow and dead servers

[`catena drill slow-server`](../../docs/drills.md#slow-and-dead-servers) measures what guests see when one server or host fails.
The figures are from commit `673fc6b`. No run had a wrong read, a lost write or an error. A ratio is the p99 of all reads and writes from 2 s
after the onset, against the fault-free p99, and a time is the longest request. Misses are bold.
[The journal](slow-servers-in-two-releases.md) compares them with 0.1.0.

### On one machine

`catena drill slow-server --servers 12 --racks 4`: 800 volumes, 6,667 requests/s, stores in **tmpfs**. Each cell is the
range of three runs, on three virtual machines with 8 cores. The fault-free p99 was 0.8 to 2.7 ms.

| Fault | Target | Result |
|---|---|---|
| Crash | 50 ms | 17 to 30 ms |
| Hang | 100 ms | 70 to 76 ms |
| Silent cut | 100 ms | 76 to 81 ms |
| Pauses of 20 in every 50 ms | 1.5x, 0.5 s | 1.1 to **1.9x**, 26 ms |
| Pauses of 300 in every 700 ms | 1.5x, 0.5 s | 0.8 to **2.3x**, 102 ms |
| 50 ms of delay | 1.5x, 0.5 s | 0.8 to 1.1x, 144 ms |
| 5% packet loss | 1.5x, 0.5 s | 0.6 to 1.0x, 372 ms |
| Link capped below its load | 1.5x, 0.5 s | 0.8 to 1.1x, 266 ms |
| Packets over 1,400 bytes are lost | 1.5x, 0.5 s | 1.0 to 1.5x, 82 ms |
| Inbound packets are lost | 1.5x, 0.5 s | 0.8 to **1.9x**, 70 ms to **1.1 s** |
| Crash, and the leader cannot reach two survivors | 3 s | **16 to 35 s** |
| Crash, and the leader loses large packets | 3 s | **13 to 18 s** |

No healthy server left a chain in the first ten faults. Their returns **missed 1.5x in 23 of 30 cases**: the worst second
was 1.6 to 3.9x, and once 158x.

The last two rows were measured without the [replacement of a leader with faulty links](../../docs/config-service.md#state). With it,
`catena_capacity_sim --servers 30 leader-partial-cut` has a longest request of 3.3 s.

### On separate machines

One run each, on 10 storage hosts with 4 cores and 2 servers, 3 config hosts and 4 clients: 1,332 volumes, 11,112
requests/s, TLS, stores on disks. Each fault hits a whole host for 10 s. The network is a user-space tunnel, and speeds
vary between runs: the fault-free p99 was 11 to 12 ms.

| Fault | Target | Result |
|---|---|---|
| Crash | 8x the p99 | 82 ms, 6.8x |
| Hang | 8x the p99 | **1.1 s** |
| Silent cut | 8x the p99 | **129 ms, 10.6x** |
| Pauses of 20 in every 50 ms | 1.5x, 0.5 s | 1.0x, 77 ms |
| Pauses of 300 in every 700 ms | 1.5x, 0.5 s | 1.1x, 151 ms |
| 50 ms of delay | 1.5x, 0.5 s | 1.1x, 112 ms |
| 5% packet loss | 1.5x, 0.5 s | 1.0x, 289 ms |
| Disk limited to 2,000 operations/s | 1.5x, 0.5 s | 1.0x, 115 ms |
| Twelve busy processes on one host | 1.5x, 0.5 s | 1.1x, 86 ms |
| Inbound packets are lost | 1.5x, 0.5 s | 1.2x, 171 ms |
| Link capped at 66 Mbit/s | 1.5x, 0.5 s | 1.2x, 154 ms |
| Packets over 1,400 bytes are lost | 1.5x, 0.5 s | 0.9x, 243 ms; **a healthy server left too** |
| Write p99 of the whole run | | 15 ms |

**Three of the twelve returns missed 1.5x**, with 1.9, 2.9 and 6.7x. Dropping a slow host has a price: its volumes have two
copies until it has caught up, which took up to 10 s after each fault, and 30 s after the last.

## The local store

Commit `5c5d6a6` unless noted, on the machine of the first section. `build/store_bench` drives one store without the network;
add `--path FILE` to each command.

| Target | Result | |
|---|---|---|
| A quiet volume beside bulk writes on one store: p99 at most 2x its value alone | 1.6x; 1.1x to 2.0x by run | met |
| Aged and 90% full: half the throughput of an empty store | Through NBD 45% (Zipf) and 48% (uniform), or less; alone 51% and 27% | missed |
| The same: no stall | longest write 4.7 ms | met |
| At most 1 GiB of RAM per TB stored | 574 MiB, with a synthetic map | met |
| At most 20 MiB for an idle server | [18.4 MiB](#other-operations) | met |
| Restart within 5 s at 7 TB | 4.2 s at `a7be2c5`, with a synthetic map | met |
| At most 3 disk bytes per byte at 1,333 writes/s with 6 TB stored | 3.35 at `a7be2c5` | missed |
| At most 1.2 disk reads per Zipf read with a full server's share of map memory | 1.51 at `bad9921` | missed |

### A quiet volume beside bulk writes

One volume gets 500 writes/s of 4 KiB in an open loop. Seven others keep 28 MiB of 256 KiB writes in
flight. Median and worst of three runs of

```sh
build/store_bench --capacity 1G --fill 0.25 fill write,rate=500,seconds=2 write,rate=500,seconds=2,bulk=112
```

| | p50 | p99 | Bulk writes |
|---|---|---|---|
| Alone | 327 (356) µs | 671 (950) µs | |
| Beside the bulk writes | 647 (712) µs | 1,048 (1,245) µs | 1,214 (1,106) MiB/s |

### An aged store

Durable 4 KiB writes, 256 in flight. Median and range of three runs of this command, with `S` 0 and 0.99:

```sh
build/store_bench --capacity 1G --fill 0.9 write,depth=256,skew=$S,passes=0.4 fill \
  write,depth=256,skew=$S,passes=3 write,depth=256,skew=$S,seconds=1 write,depth=1,skew=$S,seconds=0.5
```

| | Empty | Aged, 90% full | Disk requests per write, empty and aged |
|---|---|---|---|
| Uniform | 344k/s (332k to 353k) | 92k/s (91k to 94k) | 0.02, 0.69 |
| Zipf 0.99 | 251k/s (223k to 303k) | 128k/s (119k to 172k) | 0.04, 0.44 |
| One uniform write in flight, p50 | | 208 µs (198 to 235) | |

Through NBD, with six servers on the one disk, median and range of seven rounds, during which the stores age.
Run it once more with `write-uniform`.

```sh
bench/compare.py --small catena catena,capacity=570M --cases write-zipf --rounds 7 --seconds 2.5 --write-limit 800
```

| | 25% full | 90% full | Ratio of the medians, and of the best rounds |
|---|---|---|---|
| Uniform | 84k/s (30k to 125k) | 40k/s (31k to 44k) | 48%, 35% |
| Zipf 0.99 | 98k/s (52k to 115k) | 45k/s (27k to 50k) | 45%, 44% |

The host slowed the disk in several rounds, which flatters the first ratio.

New blocks fill scattered holes, and this disk limits the number of requests
([journal](../design/store-ageing.md)). For the same reason, a volume whose blocks were all overwritten at
random reads sequentially at only about the rate of random 4 KiB reads.

### A block map larger than its cache

One aged volume of 4 GiB fills a store to 85%, with the share of map memory that a full server has. Commit `bad9921`,
three runs.

```sh
build/store_bench --capacity 4819M --fill 0.85 --volumes 1 --cache-pages 600 fill write,depth=256,passes=1 \
  write,depth=256,seconds=4 write,rate=20000,seconds=3 write,depth=256,skew=0.99,passes=0.3 \
  write,depth=256,skew=0.99,seconds=3 read,skew=0.99,seconds=2 read,skew=0.99,seconds=2
```

| Per request | Disk reads | Disk writes | Disk bytes per byte | Requests/s, best and worst run |
|---|---|---|---|---|
| Uniform writes | 0.01 | 0.58 | 1.17 | 115k, 53k |
| Zipf writes | 0.00 | 0.58 | 1.09 | 121k, 54k |
| Zipf reads | 1.51 | | | 62k, 35k |

The host withheld CPU time in the two slower runs.

These figures depend on [deferred merges](../../docs/disk-format.md#block-map), which are limited to 4 Mi entries. Their benefit
therefore falls above 1 TiB stored, and is small in a full server of 7 TB. There, a single run of 300 s at 1,333
writes/s on a busy machine cost 1.24 disk reads per write and 3.35 disk bytes per byte
([journal](store-real-size.md)).

### Small stores

A store of 64 MiB with 200 replicas, 85% full and aged, under 1,300 overwrites/s in an open loop.

```sh
build/store_bench --capacity 64M --fill 0.85 --volumes 200 fill write,passes=1.5 write,rate=1300,seconds=2.5
```

| Per write | Three runs |
|---|---|
| Flushes, including durable writes | 0.93 to 0.95 |
| Write requests | 1.36 to 1.39 |
| CPU, mostly the kernel's for sleeping, waking and the disk | 90 to 97 µs |
| p50 | 251 to 307 µs |

### Memory and restart

A store of 7 TB (6,520 GiB) with 200 replicas holds 6.0 TB, in 10.3 million map pages, 12 times its
cache. Median and worst of three runs at commit `a7be2c5`.

```sh
build/store_bench --capacity 6520G --fill 0.85 --volumes 200 --skip-data --synthetic-map --deferred-entries 4194304 \
  restart write,depth=256,passes=0.0007 restart
```

| Part | In this measurement |
|---|---|
| Store code, its memory, the checkpoint (about 550 MB), the log, rewritten map pages | Real, on the disk |
| Data blocks | Never written; they read as zeroes from a sparse file |
| Map pages that were not rewritten | Computed when they are read, with 141 entries each. A restart needs none. |

| State | Restart | Resident memory after it |
|---|---|---|
| Empty log | 2.4 (3.0) s | 1,032 MiB |
| 1.02 million random writes to replay, just below the checkpoint's threshold | 4.2 (4.4) s | 1,095 (1,113) MiB |

Random reads that fill the cache raised the resident memory to 3,615 MiB with 6.3 TB stored, in a single run of 0.1.0.
Full pages of 204 entries would need an estimated 720 MiB per TB. Below about 0.2 TB stored, fixed costs
under load, chiefly a cache of up to 64 MiB, can exceed the proportional limit.

A storage process frees its buffers and most of its cache about 20 s after its last request.
[Transfer buffers](../../docs/disk-format.md#memory) use transparent huge pages, so
`/sys/kernel/mm/transparent_hugepage/enabled` should be `madvise` or `always`. Ordinary pages halved the
bandwidth of this disk.

### Backfill and scrub

`bench/backfill.py` drains one of four servers with an unlimited budget, and then scrubs every copy.
Source and destination share the disk. Single runs at commit `d712349`.

| Volumes | Backfill | Scrub, all copies together |
|---|---|---|
| One of 512 MiB, written sequentially | 731 MiB/s | 731 MiB/s |
| One of 256 MiB, overwritten at random | 313 MiB/s | 685 MiB/s |
| One of 1 TiB with 293 MiB of scattered blocks | 322 MiB/s | 725 MiB/s |
| 1,000 of 64 KiB | 35 MiB/s, or 560 replicas/s | 17 MiB/s, or 270 replicas/s |

The scheduler queues at most 256 periodic scrubs at a time, which sets the last figure. The script counts
the bytes read from the disk, which include small gaps between needed blocks, so the second row is slightly high.

## The command line

Wall-clock time of a command on a local cluster of 900 servers, 60,000 empty volumes and 8,000 tenants,
with stores on tmpfs and on 12 cores. The ranges cover a healthy cluster and one in which 30% of the
racks had just been killed; one run each, measured for version 0.1.0.

| Command | Time |
|---|---|
| `status`, `server list`, `tenant list`, and every command on one object | 0.03 to 0.10 s |
| `volume list` | 0.8 to 1.0 s |
| `volume list --json` (38 MB) | 1.3 to 1.4 s |
| `volume create --count 60000`, and `delete` | 17 s, and 5.6 s |

## The config service's overload

| Version 0.1.0, on 12 cores of an AMD EPYC virtual machine, shared with the client | 64 names, three runs | `--names 1`, one run |
|---|---|---|
| Peak goodput | 29,000 to 32,800 requests/s | 603,000 requests/s |
| Goodput at ten times the peak, in each run's worse 5 s (target: 80%) | 83% to 106% | 84% |
| p99 of the answered requests at ten times the peak | 58 to 81 ms | 91 ms |
| p99 from 5 s after the overload | 2 to 4 ms | 4 ms |
| Slowest `status` request of the operator | 9 ms | 27 ms |

The speed of this machine's cores varies by about 30% between phases, which explains figures over 100%.

The service needs its share of the processor. At commit `589ff6d`, with 540 servers saturating the same 8 cores, the leader waited for a
core 80% of the time, and reads took up to 1.2 s.

## etcd

All figures were measured for version 0.1.0, on a virtual machine with 32 AMD EPYC cores, on loopback with no added delay.

`LD_PRELOAD=libmimalloc.so.2 build/config_commit` starts etcd members and followers, and commits volume
records of about 200 bytes in an open loop.

| | 60,000 volumes | 600,000 volumes |
|---|---|---|
| Options | `--updates 100000 --rates 10000 50000 1e9` | `--members 3 --volumes 600000 --updates 1500000 --rates 50000 1e9 1e9 1e9` |
| Runs | Three; five members on one disk | One; three members on tmpfs, 12 cores |
| Highest rate | 80,000 to 92,000 records/s | 74,000 to 86,000 records/s |
| Time to commit at 10,000 records/s, p50 and p99 | 18 to 19 ms, 29 to 50 ms | |
| The same at 50,000 records/s | 30 ms, 145 to 155 ms | 26 ms, 37 ms |
| Event loop's time per record at the highest rate, leader and follower | 3.0 to 3.6 us, 1.2 to 1.3 us | 4.0 us, 1.4 us |
| A restarted replica loads the state; a new leader loads nothing | 1.0 to 1.1 s | 9.7 s |
| Peak memory of a member | 0.3 GiB | 1.9 GiB |

`src/config/benchmark/measure_faults.py build/catena` runs `catena status` five times a second on a local
cluster with three config replicas. Two runs:

| Fault | Longest `status` | Stale answers | Leader |
|---|---|---|---|
| The leader and its etcd member are paused | 0.97 s | None | Replaced after 0.85 to 0.96 s |
| A follower and its member are paused | 0.25 s | None | Stays |
| All members are paused for 6 s | 1.55 s | 70% | Stays |
| Every sync of etcd takes 1.3 s, for 20 s | 1.58 s | 91 to 93% | Changed once in one run |

## Monitoring

`build/config_status` measures the leader's thread with 900 servers, 8,000 tenants and 60,000 active volumes. These are
medians of nine runs on one core of a busy virtual machine (AMD EPYC), measured for version 0.2.0.

| Work | Time |
|---|---|
| One report of every volume, which takes 15 s to arrive | 340 ms, or 2.3% of the thread |
| `status`; the same with 30% of the servers down | 2.0 ms; 4.5 ms |
| `top` of volumes, tenants and servers | 2.0 ms, 6.9 ms and 0.4 ms |
| A gateway's thread applies a change to one of 12,000 credentials; loads all of them | Under 0.02 ms; 23 ms |

## Simulated heal times

`build/recovery_heal_times [--servers 2700 --volumes 600000] [--seed N]` runs the production scheduler
with the default budgets against a model in which copies are flows of bytes and a chain change takes
100 ms. Servers are 85% full with 2.2 TB each, in racks of 20, and take 444 writes/s each. Volume sizes
are log-normal up to 1 TiB. Times count from the end of the fault, or from `catena server remove`. The
figures are from commit `d712349`.

| Fault | 900 servers, 60,000 volumes, 2 PB; seeds 1 to 3 | 2,700 servers, 600,000 volumes; seed 1 |
|---|---|---|
| 30% cut off for 90 s | 7 to 13 s | 30 s |
| 44% restart after 60 s | 7 to 10 s | 28 s |
| One server lost | 11 min to 1 h 21 min | 8 min |
| One rack lost | 1 h 18 min to 1 h 32 min | 51 min |
| 5% of the servers lost at once | 1 h 50 min to 2 h 32 min | 4 h 17 min |
| Volumes that lose all three copies with that 5% | 3 to 11 | 68 |
| Longest call of the scheduler, CPU time | 17 ms | 46 ms |

Every deadline was met, and no volume stayed blocked. After the loss of one server, its largest
volume sets the time. The model has no margin for clock drift, no congestion, and no limit on the leader's
speed. Guests' latency stays normal in it, so chains rejoin at full speed. At the lowest rate the first two rows
would take 35 and 44 s, or 117 and 147 s with 600,000 volumes.

## The drill's recorder

A recorder of 0.1.0 with 1,000 volumes and 8,400 requests/s to a gateway over loopback TCP used 0.46 of a core and
57 MB. Its record of one minute with a fault had 85 KB.

## A full zone

A full zone has 900 servers, 60,000 volumes and 400,000 writes/s. Commit `f3d7ee41` ran its load for each server and its size in two zones on separate machines,
**not both at once**. No read was wrong, no write was lost and no request failed in 34 million. The journal has the drills with [1,000 servers on one machine](a-thousand-servers-on-one-machine.md).

Commit `7d480add` and 0.3.0 each ran [both at once](full-zone-of-0.4.0.md), one time, on machines of which over a quarter lacked CPU time. No read was wrong, but **the write p99 through the cut was 50 s**, against 65 s
with 0.3.0, and over 30 s before it. 90% of the volumes had three copies after 22 s, against 38 s. The cut was found after **2.7 s**, against 1.2 s. The tables below are those of `f3d7ee41`.

| Zone | Storage machines, 4 cores, in 20 racks | Clients, 8 cores | Volumes, and data in each | Writes/s |
|---|---|---|---|---|
| 60 servers | 20, with 3 stores of 256 MiB | 4 | 4,000; 1.1 MiB | 26,700 |
| 900 servers | 60, with 15 stores of 64 MiB | 8 | 60,000; 280 KiB | 53,400 |

Each has three config machines, default settings, TLS, and stores on disks that are 85% full. The machines are virtual, and their hosts withhold a tenth of the CPU time, from some of them half.
The network is a user-space tunnel, and speeds vary by 2x or more between machines and runs. Each client ran the [drill's](../../docs/drills.md#on-separate-machines) recorder:

```sh
catena drill record --state drill.state --output client.record --targets "$racks" \
    --rate 7410 --read-fraction 0.1 --volume-skew 0.8 --depth 64
```

### Mass faults in a full zone

The versions alternated on the same machines. A cell lists every run: two with 60 servers, on two sets of machines, and one with 900. Misses of this version are bold.

| | Target | 60 servers | With 0.2.1 | 900 servers | With 0.2.1 |
|---|---|---|---|---|---|
| Bare round trip under the load: p99, ms | | 11; 9 | 29; 97 | 60 | 1,540 |
| Fault-free write: p50, ms | | 9.0; 7.4 | 9.7; 10.5 | 12.8 | 12.5 |
| Its p99, ms | 3x the round trip | **61**; **54** | 56; 189 | **357** | 2,315 |
| *30% of the racks are cut off for 90 s* | | | | | |
| Stall at the cut: median, s | | 0.51; 0.62 | 1.01; 1.00 | 0.97 | 1.21 |
| Longest request of each touched volume: p99, s | 1 | 0.68; **90** | 1.3; 1.3 | **5.1** | 11 |
| The longest of those, s | 2 | **91**; **91** | 1.4; 1.4 | **12** | 44 |
| Writes to those and the untouched volumes, until healed: p99, ms | 2x fault-free | 78; **671** | 117; 92 | **881** | 2,785 |
| Untouched p99 in the worst phase | 1.2x | 1.01x; **19x** | 1.4x; 0.4x | **2.1x** | 2.9x |
| 90% of the volumes have three copies after, s | | 13; 13 | 37; 36 | 20 | 36 |
| All have, s | 15 | **59**; **18** | 60; 50 | **31** | 97 |
| Config answers: p99, ms | 200 | 37; 70 | 65; 95 | 184 | 1,501 |
| *45% of the racks lose power for 20 s* | | | | | |
| Longest request of each touched volume: p99, s | | 0.42; 0.49 | 1.2; 1.5 | 4.4 | 22 |
| Untouched p99 in the worst phase | 1.2x | 1.04x; **1.6x** | 0.7x; 1.6x | 0.6x, of 1.8 s | 1.6x |
| 90% of the volumes have three copies after, s | | 14; 11 | 26; 38 | 18 | 33 |
| All have, s | 15 | **74**; **78** | 33; 58 | **76** | 157 |

- **Live servers often leave their chains here,** because their machines pause for 100 ms or more. With 60 servers one was out in 50 to 75% of all seconds, and with 0.2.1 in 10 to 48%.
  That delays the last third copy, and a volume with two copies may have both inside a fault. In the two cuts 16 and 46 more volumes had no reachable copy: those are the requests of 91 s. The others' longest took 0.71 and 3.3 s.
- In the heal with 19x, the p99 of a bare TCP relay along a write's path rose 19-fold too.
- Recovery used at most 24% of a budget, and left at least 5.2% free. **The published deadline was missed** after two of the three power losses, and one cut was not observed to its end.
- **Each run started 19 to 462 new copies,** counting the [moves off slow servers](../../docs/recovery.md#placement) before and after the fault. With 60 servers, recovery copied **1.3 to 1.8 times** the missed blocks.
- After the power losses, `fsck` found no leaked or damaged block, and three equal replicas of every volume. With 900 servers the drill's `leaks` check failed, because 20 servers left their chains
  while it listed them.

In the cut, about 2% of the volumes lose all three copies and wait for the heal, and in the power loss 8%. [Rows](../../docs/recovery.md#placement) avoid that for a fault of up to two whole rows.

## Beside Ceph

Commit `f3d7ee41`, alternately with 0.2.1, the untuned [baseline](baseline.md) `1c4a373`, Ceph 16.2 and plain files:

```sh
bench/compare.py catena PROGRAM_OF_0.2.1 PROGRAM_OF_BASELINE,storage.map_memory= ceph disk     # 15 minutes
```

Each system has eight volumes of 128 MiB, whose every block was written and then overwritten in random order. Catena and Ceph keep three copies on three
servers, and encrypt between nodes: with TLS, and with Ceph's `secure` mode. Catena's stores are 85% full, and have a full server's share of map memory; the baseline caches its whole map.
Ceph's OSDs have 2 GiB more space each, and their default threads, cache, timeouts and recovery pace. Plain files are one copy without a server, and so the disk's own limit.

fio drives the closed loops of Ceph and the files, and verifies nothing. Ceph's open loops go through `qemu-nbd`. Requests are 4 KiB unless noted. A run lasts 3 s for
open loops and saturating writes, 8 s with a fault, and otherwise 1 s, so these are not the disk's sustained rates.

| | Catena | 0.2.1 | Baseline | Ceph | Plain files |
|---|---|---|---|---|---|
| *1,332 skewed writes/s in an open loop, a zone's peak for three servers* | | | | | |
| p50, ms | 0.93 (0.96) | 0.90 (0.91) | 1.5 (1.5) | 6.6 (6.8) | |
| p99, ms | 2.7 (2.7) | 2.7 (3.0) | 4.5 (4.5) | 27 (29) | |
| Server CPU per write, with polling, µs | 1,610 (1,640) | 1,650 (1,680) | 790 (799) | 2,700 (2,710) | |
| *The same; after 1 s a server is killed, and 3 s later restarted* | | | | | |
| p99, ms | 3.5 (4.4) | 4.9 (8.8) | 29 (39) | 1,640 (1,830) | |
| Longest write, ms | 14 (21) | 30 (34) | 170 (187) | 1,690 (1,910) | |
| From the restart to three copies, s | 0.6 (0.6) | 0.6 (0.6) | 0.6 (0.6) | 101 (103) | |
| *The same; a server hangs for 3 s* | | | | | |
| p99, ms | 4.6 (9.3) | 6.1 (10.2) | 1,020 (1,050) | 2,990 (2,990) | |
| Longest write, ms | 74 (76) | 79 (80) | 1,120 (1,120) | 3,030 (3,040) | |
| From its return to three copies, s | 3.5 (3.6) | 3.4 (3.4) | 0.5 (0.5) | 0.4 (0.5) | |
| *Closed loops* | | | | | |
| Write at depth 1, p50, µs | 414 (426) | 389 (434) | 1,010 (1,060) | 2,800 (3,000) | 171 (179) |
| Write at depth 1, p99, µs | 819 (942) | 819 (942) | 2,950 (3,510) | 5,670 (6,780) | 553 (758) |
| Skewed writes/s, 256 in flight | 41,800 (40,400) | 45,100 (42,200) | 30,800 (30,100) | 12,200 (11,600) | 52,100 (49,500) |
| Server CPU per write, µs | 72 (75) | 67 (72) | 73 (75) | 1,330 (1,380) | |
| Memory of the three servers afterwards, MiB | 100 (137) | 88 (123) | 193 (193) | 4,170 (4,390) | |
| Read at depth 1, p50, µs | 244 (250) | 209 (262) | 352 (373) | 518 (569) | 78 (82) |
| Skewed reads/s, 256 in flight | 85,800 (84,900) | 91,000 (85,500) | 122,000 (121,000) | 98,600 (97,300) | 160,000 (148,000) |
| Disk bytes read per byte | 1.43 | 1.44 | 1.00 | 0.11 | |
| *Sequential reads of 1 MiB, MiB/s* | | | | | |
| Eight volumes, before ageing | **1,770** (1,410) | 1,520 (1,450) | 1,640 (1,420) | 3,100 (2,000) | 2,340 (2,200) |
| Eight volumes, aged | **596** (543) | 586 (481) | 519 (463) | 553 (288) | 2,290 (2,210) |
| One volume, before ageing | **978** (929) | 801 (791) | 873 (797) | 2,680 (2,590) | 1,970 (1,880) |
| One volume, aged | **396** (342) | 356 (311) | 383 (346) | 1,940 (1,810) | 1,530 (1,480) |

- **Ceph reads as fast or faster,** except at depth 1. It served the one volume, and up to two thirds of the eight, from its cache; Catena caches no data. The targets for sequential
  reads were Ceph's rate before ageing, and 60% of one's own afterwards.
- Saturating small writes and reads are 6 to 7% slower than with 0.2.1, in ranges that overlap.
- Ceph waits for a hung server until its timeout of 20 s, so it had nothing to recover. Catena drops that server, and [holds it down](../../docs/failure-detection.md#slow-servers) for 3 s.
  Ceph's recovery after the crash outlasted the measured 8 s, and was not tuned.

## A mass fault on one machine

Commit `7d480add`, alternately with 0.3.0: 900 servers, 60,000 volumes and 25,000 requests/s on **tmpfs**, without TLS. 30% of the servers are cut off for 10 s. No run had a wrong read, an error or a leak.

```sh
bench/mass_fault.py --servers 900 --warm-up 5s --baseline 8s --fault 10s
```

| | 0.3.0 | `7d480add` | Target |
|---|---|---|---|
| Write p99 from the cut to the end of the heal, ms | 193 (315) | **159** (176) | A fifth of 0.3.0's |
| Fault-free write p99, ms | 7.5 (16.8) | 4.3 (5.4) | |
| Longest request of each touched volume: p99, s | 0.48 (0.58) | 0.43 (0.47) | 0.5 |
| Untouched p99 at the onset | 6.7x (7.5) | **7.2x** (8.9) | 1.2x |
| The same in the heal | 2.6x (4.0) | **5.1x** (6.0) | 1.2x |
| Three copies after, s | 24.5 (25.7) | 10.3 (10.5) | 13 |
| Config answers: p99, ms | 79 (108) | 162 (**225**) | 200 |
| CPU time of the cut and the heal, s | 100 (119) | **90** (106) | 40 |
| Fault-free cores | 19.5 (20.5) | 16.6 (17.6) | |

**The first row shows no gain beyond the noise:** the best run of 0.3.0 had 134 ms. Its slower heal also spreads the stalled writes over a longer period, which lowers that p99. The host took 3.4 cores from its worst run.
