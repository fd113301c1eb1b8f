# A block checksum that guest data cannot cancel

## Problem

Recovery accepts the last log groups if their data blocks match their checksums. The checksum was CRC32C.
An ext4 superblock ends with the CRC32C of its other bytes, and the rest of block 0 is zero, so block 0 of
every ext4 file system has the same CRC32C. A power loss that kept the log group of such a write but not its data
left the location's previous content, and recovery accepted another tenant's superblock.

## The function

| Option | Verdict |
|---|---|
| CRC32C with a seed per disk or per block | No effect. A CRC is affine: two blocks of equal length that collide under one seed collide under all. |
| Another polynomial, such as CRC64-NVMe | Fails in the same way for any guest structure that embeds that CRC |
| SHA-256 | Every block is hashed by the gateway and by three servers; too slow for no practical gain |
| XXH3, 64 bits | Map entries grow from 20 to 24 bytes. The map area of an existing store is sized for the worst case at 20 bytes, and cannot grow. |
| XXH3, low 32 bits | Chosen. Not linear, and no structure changes its size. |

A torn block passes with a probability of 2^-32. A guest can search for a collision with a block that it knows, but
not with one that it does not know, and only the latter would disclose anything.

The other CRCs (group payloads, map pages, checkpoints, the superblock) cover no guest bytes. Inline blocks in the
log are verified with their block checksums.

## Migration

A store of 7 TB takes about an hour to read, so old checksums have to stay.

| Option | Verdict |
|---|---|
| Accept either checksum | A guest finds a block whose XXH3 equals the ext4 constant in 2^32 attempts, and the fault is back |
| A version per replica, below which blocks have a CRC32C | Backfill and repair write old versions with new checksums |
| Convert in the background | Still needs a mark for each entry while it runs, and rewrites the whole map |
| A bit in each map entry, and a new log entry type for records | Chosen |

The bit comes from the version, which keeps 60 bits. One more widens the kind. Both are zero in format 1, so format 2
is a superset, and the migration is the superblock write that every start already made.

The loader converts checksums, so no code outside the store knows of CRC32C blocks. Two places had used stored
checksums without reading the data. The digest of `fsck` would have differed between an upgraded replica and a new
copy, and now uses the converted ones. Scans without data sent checksums that no receiver used, and now send none.

## Tests

`src/store/migration_test.cc` opens three images that `f22f599` wrote, and cuts the power at rising delays during the
upgrade. The first version of `tests/system/store/test_torn_writes.py` passed on `f22f599` too: when all members start
together, the chain resumes without the head's last record.
