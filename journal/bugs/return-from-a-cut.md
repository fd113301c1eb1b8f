# A server that returned from a cut stalled chains for a second

**Found by** the audit and the capacity simulator.

**How it showed.** In `catena_capacity_sim --servers 30 cut`, the longest request took 762 ms, at the host's return.

**Cause.** The server's hold-down had expired during the cut, so it was not even tested. It rejoined within 0.3 s of the cut's end, when its first connection to
the leader worked, while others to servers and gateways were still in TCP's backoff.

**Fix.** A server for which requests have waited, and whose process returns after a silence, is held down for as long as that silence lasted, and at most 3 s.
No backoff is longer. A restarted process has new connections, and is not delayed. The longest request is now 75 ms, at the onset.

**Cost.** Its volumes have two copies for up to 3 s longer.

**Test.** `CapacityTest.HostThatReturnsFromACutStallsNoChain`.
