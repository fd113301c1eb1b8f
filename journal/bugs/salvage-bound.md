# A salvage report that understated the loss

**Found by** an independent tester of replication (a model).

**How it showed.** `volume salvage` said "at most 0 B" or "at most 4 KiB" where 1 MiB reverted.

**Cause.** The figure was the merged replica's `missing_bytes`. That is unset before the merge, counts no trims, and shrinks
by every byte that a backfill copies, also twice.

**Fix.** The bound now rests on the number of lost records. Each is a write of at most 256 KiB, or a trim, which can leave
older data only where a remaining replica has data. It is loose, but true. A tight one would need a count of trimmed blocks
in the session table, which is a change of the format.

The command also asked only eight holders, and ignored one whose store had failed, although that may open at the next start.
It now asks all, and refuses in both cases rather than discard what they hold.

**[Not fixed](offsets-of-lost-writes.md).** A block whose last write is lost still reads as older data or as zeroes, and not as EIO. The offsets existed
only on the lost replicas. Every block that was not written after the last lost record may be affected, and after the loss of
the last writes every block may be, so returning EIO would leave nothing to salvage. A later review looked for other
sources of the offsets. A gateway forgets a write when it is acknowledged. A replica that returns with discarded writes comes after
the guest has read the older data, and is reported instead.

**Tests.** `test_salvage_bound.py` and `test_salvage_report.py` in `tests/system/replication`, and
`RollbackTest.SalvageWaitsForAHolderWhoseDiskHasFailed`.
