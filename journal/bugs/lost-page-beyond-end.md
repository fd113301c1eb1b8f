# A lost map page made blocks beyond the volume's end unreadable

**Found by** the simulator, and reproduced on real processes by an independent tester (a model).

**Symptom.** After the last map page was lost on every copy, a resize added blocks that read as EIO.

**Cause.** The last page's range extends to the largest block number, and all of it became lost.

**Fix.** Each map records where the last write or trim in its pages ends, and a damaged page reads as unwritten from there on.
Unlike the volume's size, which members learn late, this is the store's own knowledge. The checkpoint holds it in a padding
entry, which version 0.2.0 skips. A store of that version learns it when it loads its last page.

**Limit.** Unwritten blocks between the writes of a lost page remain unreadable, because only that page told them apart.

**Cost.** 24 bytes per replica in a checkpoint.

**Tests.** `RecoveryTest.LostPageCostsNoBlockAfterTheLastWrite` and `tests/system/store/test_lost_map_page_beyond_end.py`.
