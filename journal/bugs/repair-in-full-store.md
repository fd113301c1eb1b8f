# A nearly full server never repaired a map page

**Found by** an independent tester of the store (a model).

**Symptom.** Above 95% a damaged page's range stayed lost. On full servers, overwrites in that range got ENOSPC.

**Cause.** Two places took a lost block for an unallocated one. A repair had to allocate it outside the reserve, although the
dropped page had just freed it. The head saw no data there, and so refused the write as new.

**Fix.** A repair of lost blocks needs no allocation, as long as half of the withheld blocks stay free for overwrites. The head
repairs a lost range before it decides. Counting all lost blocks as allocated would have been shorter, but a sparse page
spans gigabytes that were never written, and a guest could have filled the withheld blocks through it. Only blocks that no
member supplies count as allocated unseen, so that a guest can restore them.

**Cost.** A repair may now use the reserve.

**Tests.** `tests/system/store/test_damaged_map_page_in_full_store.py`.
