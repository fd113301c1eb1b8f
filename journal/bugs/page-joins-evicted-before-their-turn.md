# Page joins that were evicted before their turn

**Found by** the crash model of the layers, as a merge that had not ended after five idle seconds. 0.2.1 has the same code.

**Cause.** To join two pages, `MapUpdater` loaded them, dropped their pins and put the map at the end of its queue. With more
queued maps than the cache has pages, the loads of the other maps had evicted both by then. Every map started again, forever, and
a map's other work waits behind its joins. So the store kept reading, and released no block of the removed replicas.

The cache has at least 16,384 pages under load, but only 256 after some idle seconds. Layers multiply the maps that are removed together.

**Wrong guess.** I first suspected the merger's test for an empty map. A dump showed holes that waited in the overlay, a queued map
and seven loads in flight at all times.

**Fix.** The join runs in the completion of the load, while the pages are pinned, as the merge of overlay entries always did.

| 60 replicas of 48 blocks removed together, one cached page | Blocks still used after 9 s | Page reads in 3 idle seconds |
|---|---|---|
| Before | 984 | 341,197 |
| After | 0 | 0 |

**Test.** `MetadataSpaceTest.MoreMapsThanCachedPagesAreRemovedTogether`.
