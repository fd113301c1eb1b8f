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
