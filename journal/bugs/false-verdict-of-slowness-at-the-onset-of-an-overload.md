# A healthy server was judged slow at the onset of an overload

**Open.** **Found by** the simulator: seeds 61136870 and 61159276 on commit `7c1e1691`, and on `f81a96cb`. It breaks I9. No data is lost.

**How it showed.** Every disk and link got a random delay. In the first seed, storage-1 was judged slow after 0.9 s and left its chains, although it was no slower than the others: "its answers to gateway-0 and storage-0 were 50 ms later than those of other servers, and 40 ms are tolerated". The second seed had such a verdict after 0.5 s.

**Likely cause.** The first few probes of one server drew longer delays than those of its peers, before the tolerance had followed the overload. The probes were not traced one by one.

**Tried.** Nothing.

**Test.** None.
