# A late report confirmed the failure of a congested link

`CongestionThatAlsoDelaysHeartbeatsEvictsNoServer` began to fail after unrelated changes had altered the simulator's random sequence. It blocks every link between
servers for 4 s in a congested zone, and one server was evicted.

One connection was still reported as failed 8.3 s after its first report, which fits a backoff as long as the silence. The leader confirms a failure once the peer has sent a heartbeat
later than the failure timeout plus twice the zone's silence. That was 7.99 s, and the heartbeat came at 8.00 s. The rule took the time at which the report arrived for a time at which
the link was down. In this zone, messages to the leader were about 0.4 s late. The confirmation now also waits for the median heartbeat delay, which is near zero without congestion.

Of 200 seeds, the test failed on one before and on none after. That is too few to show a lower rate, so the change rests on the argument above.
