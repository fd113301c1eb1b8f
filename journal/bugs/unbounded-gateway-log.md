# A client could make the gateway log without a limit

**Found by** an independent tester who checked the promises line by line (a model).

**How it showed.** A client that connected, wrote to a read-only volume and disconnected in a loop caused over 1,000 lines in 3 s.

**Cause.** The limit was one line for each connection, and connections are free.

**Fix.** The connections of a thread share a token bucket, as the transport's links do. It also covers the line about an overtaken
connection. The gateway's other lines need a wait of 10 s, or have a limit already.

**Test.** `test_failing_connections_are_logged_at_a_bounded_rate`.
