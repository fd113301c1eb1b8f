# Stalled volumes blocked the overwrites of healthy chains

**Found by** an independent tester of the core (a model).

**How it showed.** Three servers were full, and a fourth hung in a config outage while its volumes were writing. A 256 KiB overwrite
of a volume on the three healthy servers never got a reply.

**Cause.** The uncommitted blocks of the stalled volumes filled the space for overwrites. They may be acknowledged, so they cannot
be dropped, and a write needs credit for all of its blocks at once.

**Fix.** Writes are atomic only per sector, so one block of space is enough for progress.

- A head whose volume has committed nothing for a second, and whose members have answered without enough credit, rejects a write
  of several blocks with `kMustSplit`. That is final, like ENOSPC, so the write has no effect. The gateway sends each block
  as a new request, and holds later writes until all are answered. The head goes on splitting until a large write has credit again.
- A volume with neither credit nor uncommitted blocks gets credit for one block from a further eighth of the withheld share.
  A stalled volume takes at most that one block of it.

A gateway of 0.2.0 would resend for ever, so only a write with `kSplittableWrite` is rejected. A chain with a temporary member splits
nothing, because that member is replaced when it lacks space.

## Options that fail

| Option | Counterexample |
|---|---|
| Smaller windows, or part of the share for each volume's first write | The smallest store has room for 12 of the largest writes, and 13 volumes stall |
| A limit on the blocks of all chains that contain one peer | The healthy chain shares its peers with the stalled ones, and meets their limit |
| The head appends the write as several records | Only the last could mark the request as applied. After a chain change the resend writes the first blocks again, over a write that a reader has seen in between |

**Cost.** The first write waits a second, and the volume then writes as little as one block for each round trip. A small write that
overlaps an unanswered large one can now take effect before it, which NBD allows. Reconciliation has as little as an eighth of the
withheld share to itself, instead of a quarter.

**Tests.** `StalledVolumesBlockNoOverwriteOfAHealthyChain` in `sim/cluster/full_store_test.cc`, the test of that name in
`test_space_credit.py`, and `SplitWriteStaysWithinTheWindowAndHoldsLaterWrites`. Random seeds hardly reach a split. A build whose
heads rejected a third of all large writes passed 1,500 seeds with 29,916 splits.

## The first version wrote five blocks a second

An independent tester of the chain (a model) kept overwriting. Once the stalled volumes had taken the last ordinary credit, a 256 KiB
write took 13 s. Every member cleared the size of the waiting write when it appended a record, although the size that arrives with a
record is already that of the next write. It then granted no first block until the head probed again. Only the head clears it now. The
tester's script went from 0 or 1 such writes in 3 s to over 100, and the simulator's test now repeats the write 100 times.

**Still open.** That eighth is 128 blocks in the smallest store, and as many stalled volumes can take it
(`KnownIssueEnoughStalledVolumesTakeEveryFirstBlock`).
