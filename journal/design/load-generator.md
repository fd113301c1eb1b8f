# The load generator

## Problem

fio cannot measure what Catena promises. With a rate limit it omits the requests that would have
arrived during a stall, it needs a process or thread per volume, and it cannot verify reads that race
with writes.

## Decisions

**Latency runs from the scheduled arrival.** Requests beyond a volume's depth wait in the generator,
and that wait counts. A test pauses nbdkit for 2 s at depth 1 and requires a median above 0.3 s,
where a closed loop would show one slow request.

**Overlapping requests are allowed.** Serializing writes per block would make verification trivial,
but under Zipf skew it would also remove the contention that is worth testing. The generator keeps,
per sector, the set of versions that a linearizable volume may hold. Inactive blocks take 4 bytes.

- A read narrows the set. So two replicas that disagree about the order of two concurrent writes are
  caught by the second read, and so is a write that takes effect twice.
- A block keeps its full state while any request on it is in flight. Collapsing it as soon as one
  candidate is left loses that candidate's completion time, and a slow read of the older value would
  then rule out the newer one.
- A resent write may legitimately take effect again, as it may with QEMU.

**Data is a random pool XOR a key** derived from the run, version, volume and offset. It is cheap to
generate and to check, does not repeat, and names the write that a wrong sector came from.

## Can it fail?

Unit tests feed it lost, stale, damaged, misplaced and doubly applied writes, and 300,000 steps of a
correct server. An integration test erases one sector behind nbdkit and requires exactly one wrong
read at that offset.

It also failed once by surprise, against nbdkit on a loaded machine: a sector held data that no write
had produced while a write to it was in flight. The likely cause is that nbdkit's threads read the
page cache while another thread copies into it. The tests now serialize nbdkit, and the benchmark
does not run mixed reads and writes against it.
