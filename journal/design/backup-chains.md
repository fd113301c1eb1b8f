# How an increment knows its base

**Problem.** An export that exits with 0 must restore to its snapshot. An increment is only right on the image of the older snapshot, in the
format that its header names, and nothing checked either ([the bug](../bugs/increment-on-a-wrong-base.md)).

| Option | Why |
|---|---|
| Compare the whole chain with the snapshot each night | Always right, but reads all data of every volume each night, which is what an increment avoids |
| Record the snapshot's id in each image | Misses an ancestor that was replaced or booted, and a raw image has no header |
| A digest of the content | Still reads the whole chain on the backup's disk |
| An extended attribute | Works for every format, but NFSv3 and exFAT have none |
| **A record in the qcow2 header, or else the comparison** | The record has the snapshot and a checksum of the sizes, formats, modification times and records of all files of the chain |

Any write to a file of the chain, and a copy that loses the times, invalidates the record. That costs one comparison and no refusal, and the new
increment then has a valid record. The record misses damage that changes no modification time, such as a bad sector; `qemu-img compare` finds that.

**The format** is the one in which the file passes. A file of exactly the snapshot's size is tried as raw and as its extension only, so a header that a
guest wrote is never interpreted. A qcow2 file of exactly that size under another extension is therefore refused.

**The read-back** has `qemu-img map` interpret the new file, and compares a checksum of its allocated clusters with that of what was read from
the snapshot. It does not ask the chain for the changed blocks a second time.

**Replacing an image** breaks the increments above it without a trace, because QEMU checks nothing in a restore. Every export therefore reads the headers
of the other files in the directory. An increment in another directory is not found. The first version did so only for `--force`, and resolved a link only in
the last component of `--backing`. A tester then renamed the base before the next full export, and named it through a linked directory.

**An unchained increment** keeps Catena's header extension after `qemu-img rebase -b ''`, with or without `-u`. The two differ in that the safe form
appends the copied clusters, so the import looks at the end of the file. It also refuses a safely rebased file that needed no cluster of its base;
`qemu-img convert` makes that importable.
