# A client of a deleted volume reached the next one after a rebuild

**Found by** code review, and shown on real processes.

**How it showed.** A volume was deleted under a running VM. The store and the gateway's `clients` file were lost, and the name
was used again. The VM wrote to the new volume.

**Cause.** Without a record of the name, the new volume counted as its first.

**Fix.** Such a volume carries the time of the last rebuild. A process that is older than both that and the `clients` file must
use the pinned name.

**A regression of this fix.** An independent tester of the tools (a model) found that it refused the audit, which starts its own
cluster and so is older than every `clients` file. A file that is older than the rebuild and than every volume now counts as
complete. That misses a loss of the file before all of the zone's present volumes were created.

**A file that is known to be lost.** The gateway now keeps a marker beside the file, which tells a deleted one, the remedy for a damaged
one, from that of a new gateway. After such a loss the rule applies however old the file is, and to anonymous clients too. On that
gateway they then need the pinned name for every volume that was first named after a rebuild. The file `owner` could not serve as the
marker, because `dev up` creates it before the gateway's first start.

**What remains.** A gateway that has lost its whole data directory looks like a new one. Refusing anonymous clients there would end
their plain names on every gateway that was ever added to a rebuilt zone. A name that
0.1.0 has reused left no trace, and its old client sends the same as a rightful one.

**Test.** `tests/system/ownership/test_name_reuse_after_rebuild.py`.
