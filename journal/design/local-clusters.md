# Local clusters

## Problem

Tests, drills and first-time users all need a cluster on one machine: up to 900 servers, several
clusters side by side, no root, addresses that survive restarts, and partitions by packet filter.

## Decisions

**A local cluster is an inventory.** `dev up` writes an inventory with one host for each node and
calls the generator of `catena init`. Every test therefore runs on the files and credentials that a
deployment gets. A separate, simpler generator would have left the production one nearly untested.

**Random addresses instead of free ports.** Binding port 0 and closing the socket yields a port in
the ephemeral range, which any outgoing connection may take before the node starts or while it is
down. A registry of ports needs a lock that all users share. Instead a cluster takes one of about
4,000 ranges of 127.0.0.0/8 and one of 19,000 base ports below the ephemeral range, so two clusters
collide with a probability under one in a million. A collision is reported as an address in use.
The same addresses let nftables tell the nodes apart.

**No supervisor process.** A pid file holds the pid, the process's start time, the boot id and the
inode of its directory. The start time defeats pid reuse, and the inode keeps `dev down` in a copied
directory from stopping the original. Nothing restarts a killed node, which is what fault tests need.

**Starting is a plain loop.** `posix_spawn` returns at the exec, so the nodes initialize in parallel
without a thread pool. One run on a shared 32-core machine, on tmpfs, with 900 servers of 64 MiB:

| Command | Time |
|---|---|
| `dev up`, until all have registered | 1.4 s |
| `dev ps --json` | 0.12 s |
| `dev stop --force` of 400 | 0.2 s |
| `dev start` of 400, until all listen | 1.9 s |
| `dev down` | 1.5 s |

**Sparse stores when space is short.** Store files are written in full, because the first write to
unwritten space also flushes the file system's journal. For the default of six 8 GiB servers that is
over 48 GiB, which a laptop may not have. Always-sparse files would make every local benchmark
measure that journal. So `dev up` uses sparse files only if the stores exceed half of the free
space, and says so. A deployment never does: a server fails when its file system fills.

## What went wrong

- `dev down` took 5.1 s for six servers. On SIGTERM the etcd leader tries to hand over to members
  that are stopping too, until the grace period ends. etcd now gets SIGKILL once the other nodes have
  stopped; its log is durable at any time.
- The first test of moving a config replica stopped a second replica as soon as the new etcd member
  had data. That member was still a learner, so the quorum was lost. The procedure and the test now
  wait until it votes.
- Following the deployment guide under systemd, in a virtual machine, showed that it listed
  `/etc/catena` without the permission to do so, and so started no node.
- `dev start` after a SIGKILL once reported the node's own port as in use, on an overloaded machine.
  io_uring holds a reference to every socket that it polls, and the kernel drops it only when a work
  queue tears the ring down, after the process has gone. In 15 kills that took 6 to 17 ms, but in
  that case over the 2 s allowed; the slow case was not reproduced. The wait is now 15 s, which is
  also how long `dev start` takes to refuse a port that another program holds.
