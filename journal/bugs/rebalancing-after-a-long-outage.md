# Open: rebalancing after a long outage keeps the latency high

**Found by** `bench/storm_sweep.py`. With the rank order of copies, 39 of its 42 points pass. The three that fail are the cut that outlasts the hold-down. All figures are simulated.

**Cause.** At 60% load every volume has three copies about 10 s after the heal. The returned servers have been replaced, so about 465 replicas then move back, in 30 to 45 s. The sweep
allows 40 s, and counts those moves as unhealthy. In each of eight runs at that load, servers also left their chains during the moves, which put up to 177 volumes at two copies for seconds.

**Not a regression of that order.** With four seeds, the zone was healthy after 40 to 54 s. With the changes to the order and the deadline undone, it took 41 s to over 58 s.

**No fix was built.** Pacing the moves by guests' latency needs the controller that [was removed](../design/rejoin-cost.md#the-rate) because noise decided its rate. Keeping the returned replica
instead of its replacement would save the moves, but drops a full copy for one that is behind.

**Flapping** every 2 s starts 109 to 137 copies. The sweep sets `single_copy_delay` to 8 s and flaps for 10 s, and a crash loop counts as one outage, so these are
probably the intended second copies. They were not traced.

**Test.** `KnownIssueRebalancingAfterALongOutageKeepsTheLatencyHigh` in `sim/capacity/heal_test.cc`.
