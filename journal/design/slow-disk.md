# A slow disk must not stop the event loop

## Problem

With one host's disk limited to 20 operations/s, the leader declared all five servers of that host
unreachable by heartbeat timeout. Heartbeats need no disk, so something in the event loop waited for it.
The guess was a log line.

## Reproduction

Five of 15 servers had their stores and logs on one ext4 file system. Its loop device was backed by
`nbdfuse`, through a proxy that passed 20 requests a second for 20 s, under a load of 2,000 requests/s on
40 volumes. The kernel stack of each server's main thread was sampled every 20 ms.

A first attempt, which paused the device for 1.5 s at a time, found nothing. The servers were evicted and
stopped writing before the next journal commit. The fault needs a commit that is in progress, so the
second attempt also ran `fsync` on another file.

All 64 samples of a blocked thread had one stack: `io_uring_enter`, `ext4_file_write_iter`,
`file_update_time`, `jbd2_journal_get_write_access`. io_uring issues a direct write on the calling
thread. ext4 updates the modification time there, and waits if the journal is writing the inode's block.
A raw device or a file system without a journal does not show it.

## Options

| Option | Outcome |
|---|---|
| Mount with `lazytime` | Rejected: the default must be right |
| `IOSQE_ASYNC` on every request | Rejected without a measurement: it adds a thread switch to each write |
| `IOSQE_ASYNC` unless a request that started in the last 50 ms has finished | Kept. A busy, fast disk never takes this path |

A disk that hangs during a journal commit can still block a request in the following 50 ms. That server is
then dropped by timeout, which is also right for a hung disk.

Log lines were not the cause here, but a write to a log file takes the same path. The servers, gateways and
config replicas now log through a thread with a bounded queue.

## The timeout had hidden a worse fault

In the reproduction the longest stall was 16.8 s, not the 1.6 s of the first observation. The servers were
rarely blocked for a whole second, so only the rule for slow disks could drop them, and it evicted two
servers and then one per 10 s. With the event loop fixed, every shared disk would have taken that path.

The rate limit now counts racks. A chain has one member per rack, so evicting a rack's slow servers together
takes no more from any volume than evicting one of them.

| | Blocked samples | Longest stall |
|---|---|---|
| Before | 64 | 16.8 s |
| With both changes, one run | 0 | 2.1 s |
