# A missed server's blank disk made its original stale

**Found by** an independent tester of the rebuild (a model). The [review of changed checks](../reports/review-of-changed-checks.md) found that two tests had been loosened for it.

**How it showed.** Servers that a forced rebuild had missed first started on blank disks, and then on their originals. Their volumes had every write, but needed `--accept-loss`.

**Cause.** A rebuild erases the stamps. The blank disk's first stamp was then the record, and the original's was lower. A stamp names the disk that it has replaced only if that had a record.

**Fix.** A blank disk that takes its first stamp while none is recorded keeps that value in `unrecorded_end`. A disk with a lower stamp cannot be a copy of it, so its
freshness is unknown, as without the blank start. A disk without any stamp stays stale, because it may be an early copy (`UNSTAMPED_COPY_IS_UNKNOWN` in `spec/freshness.pml`).

| Option | Outcome |
|---|---|
| Record no stamp of such a disk | [Tried and undone](missed-servers-in-memory.md): its old copies passed |
| A stamp for each disk id | Not needed. The record would grow with each replacement |

**Cost.** Up to 11 bytes for each server in the record of stamps and in heartbeats. A server of 0.3.0 ignores the field, and takes the original for stale.

**Later.** [A second blank disk](second-blank-disk.md) cleared `unrecorded_end`.

**Tests.** `ServersThatFirstStartOnBlankDisksStayMissed` and `test_blank_start_deletes_parent.py`, which read every write again without a confirmation.
