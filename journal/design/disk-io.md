# Disk requests

All figures: `bench/compare.py` on an otherwise idle 32-core virtual machine, median of three rounds.

## Making a commit durable

With a commit of two writes (data and log) and polling on:

| Option | Write, depth 1, p50 / p99 | One volume at depth 16 |
|---|---|---|
| Both writes, then `fdatasync` through io_uring | 647 / 1,491 µs | 12,900 writes/s |
| Both writes with `RWF_DSYNC` | 598 / 1,212 µs | 12,900 |
| Both writes, then a blocking `fdatasync` | 623 / 1,180 µs | 11,900 |

The differences are small, because three servers queue their requests on one virtual disk and the
number of requests decides. The gain came from making a small commit a single `RWF_DSYNC` write with
the data inside the log: 352 µs against 467 µs for two such writes, in a later run. So `Disk` has
`write_durably`, and large commits still share one flush.

## Huge pages

1 MiB reads reached half the rate of plain files, and 1 MiB writes two thirds of their bound. The suspects
were copies, the 256 KiB pieces, too few bytes in flight, and pacing. It was none of them. A profile on tmpfs,
where the same reads reach 3,200 MiB/s on 12 cores, shows the kernel's socket and file copies (34%), wake-ups
(16%), checksums (3%) and no other function of Catena above 1%. And the disk's queue was never empty.

The virtio device has a ring of 256 descriptors and no indirect ones. A request takes two, plus one for each
physically contiguous piece of its memory. A buffer of 256 KiB from a used heap has up to 64 pieces, so the
device sees three or four requests at a time. fio shows the effect, on a busy machine with fragmented memory:

| MiB/s | Ordinary pages | `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` |
|---|---|---|
| 256 KiB reads | 1,180 | 2,162 |
| 256 KiB writes | 1,227 | 2,031 |

So aligned buffers of 16 to 256 KiB now come from `HugePagePool`: 128 slots of 256 KiB per thread, in memory
marked `MADV_HUGEPAGE`. This change alone, on the same busy machine, two rounds:

| MiB/s through NBD | Before | After | Plain files |
|---|---|---|---|
| 1 MiB writes | 386, 450 | 729, 730 | 1,124, 1,241 |
| 1 MiB reads | 1,306, 764 | 2,254, 2,055 | 689, 1,096 |
| 64 KiB writes | 357, 368 | 382, 631 | 919, 1,092 |

With the later changes to reads, on an idle machine, commit `1faff9f` against `cc4b63f` with `capacity=1G`:

| MiB/s, median and worst | Before | After | Plain files |
|---|---|---|---|
| 1 MiB writes | 534 (350) | 950 (859) | 2,343 (2,027) |
| 1 MiB reads | 1,508 (1,331) | 2,926 (2,639) | 2,647 (2,499) |
| 64 KiB writes | 484 (397) | 772 (281) | 1,684 (1,597) |

The plain files use ordinary pages, so they are below the disk's true limit, by a share that depends on how
fragmented the machine's memory is. That is why Catena can exceed them.

Huge pages for the whole heap were rejected, because an idle server may hold only 20 MiB. The pool costs an
active server 2 to 32 MiB, and is unmapped when the store is idle. It has one slot size, so that no size
class can starve another; when it is empty, buffers come from the heap. Explicit huge pages would need the
operator to reserve them. A device with longer scatter-gather lists should gain less; none was measured.

Groups of 512 KiB or 2 MiB instead of 1 MiB, two groups in flight, and one flush instead of two durable
writes each changed large writes by less than the variation between runs.

## Small reads

4 KiB reads reached 70 to 85% of plain files. Catena is not short of requests: on average at least 160 of the
256 are in the kernel's queue, the device's ring holds 85, and each interrupt completes about 80. The device
itself becomes slower while other cores are busy, presumably because the host's I/O thread shares cores and
caches with them. Reads per second, Zipf 0.99, alternating rounds of 1 s:

| | Rounds |
|---|---|
| Plain files | 124k, 110k, 112k, 110k |
| Plain files beside 18 empty shell loops, as many as Catena and its load generator have threads | 95k, 97k, 102k, 103k |
| Catena | 97k, 82k, 99k, 103k |
| Catena without polling | 102k, 94k, 97k, 94k |
| In a second run: plain files | 110k, 117k, 131k |
| and `store_bench`, which is the store on one thread | 113k, 115k, 106k |

What remains is to send fewer requests. Concurrent reads of one block now share a request. On an idle machine
that raised the Zipf case from 117k (112k) to 128k (126k), against 146k (143k) for plain files; the huge pages
are in that comparison too, but do not apply to 4 KiB. Uniform reads gain nothing. A data cache would gain
more on this benchmark and was not built: a guest's page cache already holds its hot blocks, and the server's
memory goes to the block map.

## tmpfs

io_uring passes every tmpfs request to a worker thread. `FileDisk` copies directly instead, which cut
the servers' CPU per read from 13 to 8 µs and raised reads from 433,000 to 486,000 per second.

The first write figures on tmpfs were 50,000 to 100,000 per second and varied widely between rounds.
The store files are sparse there, so those runs included the first touch of every page. The benchmark
has `--prefills 4` to touch them beforehand.

## The page cache

`O_DIRECT` is the default, because the page cache adds a copy and makes each flush write back
whatever is dirty. `storage.buffered_io` exists for power-loss tests: a hypervisor may keep direct
writes that were never flushed, which would hide a missing flush.

## A wrong guess

In one long run, writes fell from 73,000 to 22,000 per second, and fragmentation of the aged stores
got the blame. But the five clusters were equally aged in each round, and all slowed down at the same
moment, after about 100 GB had been written on that machine. The likely cause is the host's storage
running out of cache. Keep benchmark runs short, and compare only figures that alternate.

A later block trace supports this. In two runs with a p99 of 4 to 6 ms for one volume, 2 to 3% of the requests
spent over 3 ms in the device itself, and every write load stayed near 550 MiB/s. `bench/compare.py --write-limit`
therefore pauses between measurements.

## Inode writes

The benchmark machines use ext4 without a journal. There a sync also writes the file's inode whenever its modification
time has changed, between the data and the flush. In a trace that added about 100 µs to a commit, for 118 of about 1,600 writes
at depth 1. A lone write always finds a new time. Plain files and nbdkit pay it too, and a process
cannot switch it off. A store on a block device has no such inode; that was not measured.
