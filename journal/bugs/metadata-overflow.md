# Writes and trims exhausted a store's metadata areas

**Found by** an independent tester of the store (a model). Two further cases were leads from that tester's reading.

**Symptom.** With no fault, one volume failed all three of its stores with "block map area is full", and no restart
opened them. The tombstones of a replica that was catching up did the same to one store, and the uncommitted trims of 480
stalled volumes gave "checkpoint exceeds its slot".

**Cause.** Each area was sized for a worst case that nothing enforced.

| Case | Mistake | Fix |
|---|---|---|
| Fragmented map | Two neighbouring pages could keep 137 entries, with 17 unmerged tombstones each: 25.3 blocks per page, where the area allows for 32 | Pages join at 178 entries and compact beyond 6 tombstones: at least 41 blocks per page |
| Partial replica | It could take 7/8 of the area, whatever the others would need later | All pages beyond the maps' shares are counted together. They get the free fifth of the area, and then count as used blocks. |
| Trims in a lost range | They cannot merge, but a complete replica had no limit | The same count and limit |
| One page per replica | The area has 512 of these, and a store up to 65,536 replicas | Pages overflow into the data area |
| Uncommitted trims | They need no credit | Every member checks the size of all uncommitted records. A later member that lacks space ignores the record and asks for it when it has space. |
| Metadata above 4 KiB | A fatal check, which 24 long host names could reach | The limit is 32 KiB. No format depended on it. |

A store that has already failed is beyond these budgets. It borrows data blocks for pages until joins have made room, and
compresses the records in its checkpoint. Version 0.2.0 reports such a checkpoint as damaged.

**Rejected.**

- A larger map area helps only new stores.
- Leaving entries in the overlay while the area is full needs a second, shrink-only mode of merging, and a full overlay
  then blocks the trims that would free space.
- Postponing an oversized checkpoint needs no new entry type, but the log can fill before the records commit.
- The first version stopped a partial replica at a fifth of the area. The leader then dropped and re-added it without pause,
  and the tester's case took 307 s instead of under 30. Reconciliation also bypassed the limit, and now checks it.

**Cost.** Pages are joined and compacted somewhat more often. A server with more than 4,800 (64 MiB) to 71,000 (1 GiB and
more) uncommitted small records allows each volume one at a time. The program now links zlib.

**Not proven.** Metadata and commit states can grow after their replicas were admitted. Beyond 1 KiB per possible
replica they rely on the space for records and on compression.

**Tests.** `src/store/metadata_space_test.cc`, with a seeded search of patterns in a full store;
`src/storage/record_space_test.cc`; `tests/system/store/test_map_area_overflow.py`, whose `upgrade` cases open stores
that version 0.2.0 has failed.
