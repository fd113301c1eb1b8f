# An export held a state that never existed

**Found by** an independent tester of the tools (a model).

**How it showed.** A client attached, wrote the first and then the last block, and left, all during the copy. The image
had the second write but not the first.

**Cause.** The export sampled the attachments before and after the copy, and nothing in between.

**Fix.** The image is compared with the volume in a second pass. If nothing is written during either pass, a matching
image is the volume's state in that pass. Polling the attachments was rejected: the export's own connection is one, and
reports are asynchronous.

**The comparison alone missed clients that undo their writes,** so that both passes read the same mixture. A test that pauses
`qemu-img` at three points showed it on real processes. The export now also compares the chain's count of written bytes before
and after. The leader takes it from a member without uncommitted records, or else asks all. Trims are not counted, but undoing one takes a
write. The log index was rejected, because each reader's session raises it too.

The first version needed every member, and reported a stall if one was silent. As a tester (a model) showed, an export then evicted healthy members
that only the leader could not hear (`test_export_keeps_members_that_only_the_leader_cannot_hear`).

**Cost.** Two more requests. If the leader hears no member, an export needs `--force`.

**The first version was very slow for vmdk, vdi and vhdx,** as a tester showed: 17 s for an empty 20 GiB vhdx, because
`qemu-img compare` reads what these formats report as allocated. They are now converted from a verified qcow2, and their
import is not compared (`test_sparse_transfer_time.py`).

**Tests.** `test_export_detects_writer_during_copy` and `test_export_detects_writers_that_undo_their_writes`.
