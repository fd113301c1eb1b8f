# Clones, flattening and backup live in the gateway

**Problem.** A clone's servers know only which blocks it has not written. Something must read those from the parent, complete a write of less than a
block, and copy them for a flattening, while a volume without a parent keeps its path.

`ViewReader` reads one view and adds its parent's blocks, and `ParentReader` is a `ViewReader` with a cache, so ancestors are a recursion. Only
`CloneAttachment` and `SnapshotAttachment` use them. An ordinary volume pays one virtual call for a write and one test for a read.

## A write of a part of an inherited block

| Option | Why |
|---|---|
| Resend the write with the parent's block attached | One log record and one round trip less, but a second payload in the write codec and the sequencer, used for nothing else |
| **Fill the block, then resend the write** | `kFill` stores a block only if it is unwritten, so it changes no read and needs no owner. Flattening uses the same operation |

The refused write leaves the write window while it waits for the parent. That reopens the late write of a reconnecting client: its resent copy
completes on a new connection, it writes again, and the original then lands. The attachments of one client therefore share a list of such writes, and
an overlapping write of another attachment waits behind them. Resending a whole unaligned request would apply its middle twice, so its ends are separate requests.

## Block status

The union of the clone's and the parent's allocation never misreports data, but a trimmed clone would look full to `qemu-img` and to a
flattening. The gateway asks for the changes first and the allocation second, and subtracts the changes from the parent's. In the other order a block
that is written in between is reported as a hole, which it never was.

## The cache

| Option | Why |
|---|---|
| 64 KiB chunks with read-ahead | Random 4 KiB reads of a large parent would transfer 16 times their size |
| **4 KiB blocks, only while several clones share the reader** | One clone has its guest's page cache, and would only evict the others' blocks |

A failed read of several blocks is repeated block by block, so that one damaged block fails no reader of its neighbor. Mirrors of a popular image are not built.

In `bench/clones.py`, 200 clones read 20,000 requests and 780 MiB a second through one gateway. These runs were on tmpfs and a machine at a load of 50 to 60, so
the quiet volume's p99 was 6 to 8 ms before the storm, and only large differences mean something.

| Copy out of the cache | Quiet p99, same gateway | Other gateway | Unpaced storm |
|---|---|---|---|
| `std::ranges::copy` (two runs) | 2.1x, 9.0x | 1.1x, 1.5x | 783 to 964 MiB/s |
| `memcpy` (three runs) | 3.1x to 5.5x | 1.5x to 5.0x | 1,119 to 1,310 MiB/s |

The first profile had 2.8 of the gateway's four threads busy, a quarter of that in the inlined `std::ranges::copy`. The target of 2x is missed on the same gateway. Each
cached read still costs a round trip to the clone's own chain, which must say that the block is unwritten, and the threads serve their sockets in
order of arrival. The next step would be for an owner to remember which blocks it has not written.

## Flattening

The design had the head pull from the parent under a grant. A server would then need the ancestors' records, their losses and a second copy of the
recursion. Instead the leader sends a gateway one step at a time, about 80 ms of data, and holds a reservation in the recovery scheduler's ledger for as long as
those bytes take at its rate. The gateway keeps no state and no clock, and a repair waits for at most one step. The leader detaches the parent only if the
volume has had no revert or rollback since offset 0. On a shared 32-core machine, 256 MiB took 6.1 s with the default budgets, whose limit for one clone is 49 MiB/s.

## The increment

`qemu-img map` with `x-dirty-bitmap` and copy-on-read in `qemu-io` could write the overlay without new format code. But a guest's weekly trim marks
all free space as changed, and that pipeline would read it as zeroes. libnbd would be a new dependency of every server. The command therefore has a
small blocking NBD reader and a one-pass qcow2 writer, and leaves out a long range that is a hole in both snapshots.

With 64 KiB clusters, scattered 4 KiB changes take 16 times their size, and with 4 KiB clusters at most twice. 20,000 random blocks of a 1 TiB volume took
2.2 s and 159 MiB, and no change took 0.2 s, on the same shared machine.

The overlay names no backing file by default, because `qemu-img check` cannot open one whose backing file is missing. It would then pass for a full image, so
it has a header extension by which `volume import` refuses it.

## Block status of a damaged clone

A member answers a clone's query for its changes with `kDamaged` if the range has a lost block, because a flattening would otherwise skip a block that may be the
parent's. `ViewReader::query_allocation` uses the same query and passed the error on, although a data read waits for the repair. One seed of 12,000 showed it.
It now reports the whole range as allocated in that case, which never misreports data.
That made a flattening allocate the whole volume, so [the answer now ends before the lost block](../bugs/lost-block-affects-a-whole-clone.md).
