# The healthy end of a failed link was evicted

**Found by** the simulator.

**How it showed.** A server that neither its chain neighbor nor the gateway reached stayed in the chain, and the neighbor was evicted and held down.

**Cause.** The choice between the two ends counted only the links that servers had reported, and then took the later member.

**Fix.** Between ends with equally many failed links, the one that a gateway has named in its stall report leaves.

**Cost.** None. A gateway's report alone still evicts nobody.

**Test.** `OneWayFaultTest.EndOfAFailedLinkThatTheGatewayCannotReachEitherIsEvicted`.
