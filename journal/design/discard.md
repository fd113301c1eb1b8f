# Discarding freed space

**Problem.** The store never told its disk about freed blocks. An SSD keeps copying them, and a sparse file stayed at its peak: 450 MiB after its only volume was deleted.

| Choice | Taken | Rejected |
|---|---|---|
| Unit | The allocator's region of 256 KiB, when it is entirely free: one bit each | Single blocks: an aged store frees one for each write, which would double its requests |
| Against a racing write | The run is allocated until its discard ends | A list of ranges that every allocation checks |
| Request | `fallocate` with `FALLOC_FL_PUNCH_HOLE` through io_uring, for files and devices | `BLKDISCARD` blocks and needs a thread; its io_uring form needs Linux 6.12. The price: a device without a deallocating Write Zeroes gets nothing |
| Pace | A pause of 200 times the last discard's duration | A fixed rate, which suits one kind of disk |
| After a restart | Every free region again | A durable bitmap |
| Filled files | Never | A hole makes the next write there commit the file system's journal |

A block is free only once its release is confirmed and no read protects it, when it could as well be overwritten. So a discard needs no new rule for crashes.

**Measured** once, on ext4 on a busy machine: three files of 450 MiB had shrunk to 322 MiB 10 s after the deletion, and to 66 to 194 MiB after 40 s.
A real device, and the guests' p99 during discards, were not measured. Releasing the run before its discard ends fails `DiscarderTest`.
