# The cost of one wake-up

## Problem

In the fault-free zone of `bench/mass_fault.py` a request cost 455 µs of server CPU time in 7.5 wake-ups, so 60 µs for each. At saturation the same code needs a few
microseconds. [Fewer messages](lone-write-cost.md) remove wake-ups. This entry is about making each one cheaper.

## Method

The machine has no performance counters and was busy, and runs in sequence differ by 20%. So four or five zones of 90 to 110 servers ran `catena drill steady` **at the same time** on the same
16 cores, one program each, and the threads' `schedstat` gave the CPU time of 10 to 15 s. Two copies of one program then differ by 0.2 to 3%, which is the resolution of the tables below.
Each zone needs its own copy of the file: two zones that shared one were 2 to 5% cheaper, since they share its code in the caches.

| A server's samples, 450 servers on tmpfs without TLS | Share |
|---|---|
| Waking a thread, switching to it, and returning to user space | 23% |
| TCP, which on loopback includes the receiver's half | 16% |
| tmpfs | 5% |
| io_uring and epoll | 6% |
| `malloc` and `free`, mostly the first access to the returned memory | 6% |
| The rest of user space, with no function above 2% | 40% |

The samples fall on single loads, which cost about 0.3 µs each, so a wake-up is about 100 cache or TLB misses in user space. The onset of a cut has the same profile.
A server had no page fault in 3 s. With TLS on a disk, OpenSSL takes 17% and the submission of disk requests 12%. Requests of a busy server do not go to io_uring's workers.

## Built

| Change, each against the one before it | Server CPU on tmpfs | Gateway CPU | Load generator |
|---|---|---|---|
| Reverted: wait in epoll while no disk request is pending | -4 to -5% | -3 to -5% | -6 to -8% |
| Fewer pointers: epoll returns the callback, a connection contains its stream and its first segments, one hash lookup finds a link, and a timer's callback needs no allocation | -2% | -3% | -2% |
| Deferrable timers for the journal and the merge policy, and a hash lookup for stored replicas | -1%, and 0.15 fewer wake-ups for a request | | |

On a disk with TLS, the three together changed a server's time by less than the noise (571 and 572 against 562 and 588 µs), and a gateway's by -5%.

**Waiting in epoll** is in commit `ae07948c`. The ring polls the epoll instance, so a message passes both, and a loop without a pending disk request can skip the ring. It passed the replication and availability tests,
and then failed the check of what it costs elsewhere. With compilers of the lowest priority on every core, three servers with TLS on tmpfs, two runs of 1.5 s:

| One volume, 4 KiB at depth 256 | Writes/s | Servers running, s | Waiting for a core, s | Migrations |
|---|---|---|---|---|
| Ring | 49,800; 54,700 | 3.8; 3.9 | 0.9; 0.5 | 33; 12 |
| epoll | 38,700; 35,200 | 2.2; 2.2 | 1.6; 1.6 | 155; 137 |

Writes of 1 MiB lost 30 and 42%. The likely cause, not traced: a socket wakes its waiter with the hint that the sender is about to sleep, epoll passes that on, and the ring does not. Without an idle core the kernel then moves the
receiver to the sender's core, and the stages of a chain take turns. A host that also runs guests often has no idle core. epoll's timeouts also have the thread's timer slack: a wait of 0.7 µs took 69 µs instead of 15, and the
store waits like that between the steps of its background work. Using epoll only for sparse traffic would still put a quiet server behind a busy gateway, for no gain on a disk.

**The two kept changes are below the resolution of runs in sequence.** Three alternating runs of `99980f03` and of the kept changes on an otherwise idle 32-core machine, with TLS. The host was busy in the third run of the old code.

| | Before | After |
|---|---|---|
| `bench/lone_write.py --servers 100`, tmpfs: server CPU, µs | 452, 447, 521 | 438, 484, 452 |
| Server wake-ups | 3.32, 3.33, 3.29 | 3.25, 3.24, 3.31 |
| `--servers 30` on a disk: server CPU, µs | 786, 833, 1,104 | 758, 818, 833 |
| `bench/one_volume.py`: one volume, thousands of 4 KiB writes/s | 128, 137, 126 | 123, 120, 120 |
| One server | 105, 125, 107 | 119, 99, 95 |

The fourth row may be a loss of 6%. A profile of that load explains only 0.5%, for a byte queue that releases its segment list whenever it is empty. In ten pairs of clusters that ran
that load at the same time, a write cost the servers 30.2 µs before and 30.8 µs after, each with a standard deviation of 1.4 to 2.2.

**Deferrable timers** run at the first wake-up within a window, and cause one only at its end. A timer that detects failures must not use one. The simulator runs them at the end of the window.

## No gain

| Guess | Experiment | Server CPU |
|---|---|---|
| Code misses the TLB | The program's text in huge pages, by `MADV_COLLAPSE`, in two runs | 0% |
| Calls through the PLT, and many libraries | Static Abseil, Protobuf, liburing and libstdc++ | 0% |
| Random addresses defeat the branch predictor | No PIE; `setarch -R` | 0%; -3%, which is not worth the protection |
| The heap misses the TLB | `glibc.malloc.hugetlb=1`; an aligned heap in huge pages | 0%; -2% |
| glibc's allocator | No thread cache; no fast bins; mimalloc | +2%; 0%; 0% |
| Threads lose their cache by migrating | Each server pinned to a core | +3% |
| The misses could overlap | Prefetching the store, the transport and the replica table at each wake-up, and a replica at its lookup | -1% |

mimalloc **with** huge pages saved 6 and 7.5% in two runs. It raised a server's private memory from 8 to 14 MiB, and it does not follow `malloc_trim`, on which an idle server's limit depends, so it was not kept.
Link-time and profile-guided optimization were not tried: the first repeats code generation for each test program, and the second needs a profile in the build.

## What stands in the way

Half of the time is the kernel's, for one wake-up and one segment. The other half is spread over about 400 functions, and neither larger pages nor prefetching helped it. Each further
change of a data structure is worth 0.2 to 1%. The target of 310 µs for a request therefore needs fewer wake-ups, not cheaper ones.

## The order of writes with four connections

The [order of a client's connections](../../src/nbd/write_order.cc) was suspected of costing 11 to 20%. With fio on four connections, TLS and tmpfs, at 4 KiB, 256 KiB and 1 MiB, it had 0.7 to 2.1% of the gateway's
samples, against 0.2 to 2.1% in 0.3.0. Throughput was 0.88 to 1.27 times that of 0.3.0 in twelve pairs of 1.5 s on a busy machine, which resolves nothing.
