# Sharing disks and links

**Status: `bench/fair_sharing.py` exists. The design below is neither built nor measured.**

## Problem

Large requests yield while any volume of the zone sends small ones, which in production is always. Single rounds of 4 s
with `f22f599` on a busy machine, so only a guide:

| | Disk | tmpfs with 200 Mbit/s links |
|---|---|---|
| Bandwidth that bulk writes keep beside the normal load | 40% | 94%, with the others' p99 at 18x |
| Ratio between the shares of unlimited neighbours | 19x | 4.6x |
| Longest request with bulk writes on every volume | 0.5 s | 32 s |

With TLS, one volume wrote 250 against 444 MiB/s (tmpfs). libcrypto took 28% of the CPU time, `memmove` 9% and the kernel
48%, so the copies come before the cipher.

Two things went wrong in measuring. The disk stalls after heavy writes, so a baseline that follows a bulk round had a p99
of 206 ms; it must come first. And Ceph did not carry the benchmark's default rates on that machine.

## Design

A fair queue in each process does not see the real queue. On one machine six servers share a device, and on separate ones
the queue is in the network ([gateway-flow-control.md](gateway-flow-control.md)). So each server returns a credit per
volume, which follows the end-to-end latency of the volumes that are below their share.

- A request costs its bytes plus 4 KiB. A volume with at most 128 KiB of cost in flight is light, and never limited.
- A gateway learns its normal latency only from chains without a heavy volume, and marks a request as late against that.
- A server scales the credit of its heavy volumes by the share of late marks. It counts only volumes that are light or
  well below their credit, so that equal closed loops never throttle each other and peak throughput stays.
- A reply carries the chain's lowest credit, in place of the contention flag. Fragments shrink with the credit.
- A small request overtakes waiting large ones that it does not overlap, each by at most that one's cost.
- A server's backfill, and a gateway thread's backlogs, are one heavy volume each.
- Retries wait in one FIFO per peer, because a bucket that is visited in a fixed order starves
  ([overload-collapse.md](../bugs/overload-collapse.md)).

The known risks are a stale low baseline that holds bulk traffic at its floor, and skewed open-loop load above about 70%
of the peak.
