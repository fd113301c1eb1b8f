# A copy from saturated disks made almost no progress

**Found by** an independent tester of the core (a model).

**How it showed.** Guests saturated two slow disks while the third was refilled. For 150 s hardly anything was copied, and
the partial replicas were deleted.

**Cause.** A destination repeated its request after 1 s without a reply. The source then discarded its scan and queued a new
one, so a scan that took over 1 s never produced a reply. Three timeouts failed the grant, and eight failed grants counted
against the destination.

**Attempt (`db781e8`, undone).** Until it has replied, a source sends a keepalive every 400 ms, which restarts the timeout and counts against the
grant. Keepalives end after a minute, and while the disk's reads hang. A longer timeout was rejected: it would also delay
the change to another source behind a cut link.

**Cost.** A source whose reads hang is left up to 2 s later. `BlockReply` has a new field; 0.2.0 ignores a keepalive, because
it has no `request_id`. The fix therefore needs both servers of a copy to be upgraded.

**Result.** One run each on real processes, with ten volumes of 1 MiB, eight readers, and FUSE disks limited to 200 reads a
second: in 62 s the copy received 1.6 MiB at an uneven rate before the fix, and 3.1 MiB at a constant rate after it.

**Why it was undone.** The timeout is also what moves a copy off one slow source. An independent tester (a model) limited one
of two sources to 10 reads a second: the zone healed in 10 s before the attempt, and had not after 107 s with it. One bad disk
is more common than saturation of both, and the attempt missed the deadline there anyway.

**Fix.** Once a copy has failed as often as it has sources, without progress in between, its grant says so. For 30 s the
destination then makes one attempt of 5 s for each reply, instead of three of 1 s. After that the short timeout returns, so a copy
that chose the slower source by chance tries the others again. No keepalive is needed, and the source may be of 0.2.0.

**Cost.** A copy that cannot work at all takes 2 s longer for each of its later grants before its destination is replaced.

**What remains.** A scan of over 5 s still fails, and such disks miss the heal deadline, which assumes that the budget binds.

**Tests.** `CopyFinishesIfTheReadsOfEverySourceOutlastTheFetchTimeout` in `sim/cluster/slow_source_test.cc`.
`CopyLeavesOneSlowSourceForAHealthyOne` and `CopyLeavesASourceWhoseReadsHang` guard the other side. A test of a source that merely yields to guests passed without the
fix too, and was dropped.
