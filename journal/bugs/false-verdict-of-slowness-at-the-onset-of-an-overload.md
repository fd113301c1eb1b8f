# A healthy server was judged slow at the onset of an overload

**Open.** **Found by** the simulator: seed 61136870 on commit `7c1e1691`, and on `f81a96cb`. It breaks I9. No data is lost.

**How it showed.** Every disk began to take a random time of up to 400 ms. After 0.9 s, storage-1 left its chains, although it was no slower than the others: "its answers to gateway-0 and storage-0 were 50 ms later than those of other servers, and 40 ms are tolerated".

**Likely cause.** The first few probes of one server drew longer delays than those of its peers, before the tolerance had followed the overload. The probes were not traced one by one.

**Tried.** Nothing.

**Test.** None.
