# The stores of 0.3.0 did not open, and its servers dropped lone reads

**Found by** code review, before any release had it.

**How it showed.** `c01738a9` was written while format 3 was unreleased, and changed that format in place. Then `722d3f77` became the release.

| Change | Effect on a zone of 0.3.0 |
|---|---|
| The owner table went from 208 bytes to 200 and a list | No replica that had had a client could be decoded. In a mixed chain, neither version could read the other's log transfer |
| `reader_gateways` became a packed, repeated field | An older leader ignores that encoding, and so would delete a volume that is being read |
| A lone read follows the chain in format 3 | An older head drops the message, and the read waits for its timeout |

The archive of "0.3.0" that the upgrade test opened had been written by the changed code, so it passed.

**Fix.** The zone has a format 4, which chain reads need. The owner table has the 208 bytes of 0.3.0 again, and its list of readers follows them. The list stays empty unless the
record that opens a client allows it, which the head decides by the format. The field is not packed, and the newest reader is last, which is the one that an older leader keeps.

**Rejected.** Choosing the encoding by the format when the table is stored. Members learn of the format at different times, so their tables would differ at one index.

**Cost.** Readers from before format 4 are unlisted. As in 0.3.0, deleting their volume then needs a report from every gateway, until a writer has outdated them.

**Tests.** `test_cluster_of_a_released_version_opens_whole[722d3f7]`, whose archive that release wrote; the rolling upgrade and the format gate with its real nodes;
`OwnerTableTest.ReadersOfFormat3KeepTheEncodingOfFormat3`.
