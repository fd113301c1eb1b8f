# After a mass cut, busy servers were dropped and rejoined without end

**Found by** `bench/storm_sweep.py`, two of whose points had not recovered after 40 s (`design/mass-faults.md`).

**How it showed.** The simulated zone has 30 slow servers, and a cut outlasts the hold-down, so 1,200 copies move. At 60% and 90% of its capacity, three of four runs had not returned to three copies 400 s after the
cut, and had made 18,000 to 24,000 chain changes. The state is metastable.

**Cause.** Placement ignores load, so some servers ended up saturated. That load became their usual, and excused no lag. Such a server was dropped as slow, passed its tests because it was now idle,
rejoined with a catch-up on top of its load, and was dropped again.

**Fix.** A verdict that ends within 4 s shows that the lag depended on load. For 5 minutes that server's lag is excused while it completes 90% of its usual work and 110% of the median. A capped link or a hung disk
lowers the completed work, and is still found, at most 1 s later. A first attempt that accepted the usual work in place of the current one also ended the loop, but would have excused a hung disk.

At 60%, three of three runs now heal in 75 to 78 s. At 90%, the two runs heal in 154 and 205 s, but the latency of the second stays high.

**Cost.** A busy server whose gray fault begins within 5 minutes of a brief verdict, and does not lower its throughput, stays in its chains for the rest of that time.

**Test.** `src/config/lag_judge_test.cc`.

**Remaining.** Nothing moves load away from a saturated server, so its volumes stay slow.
