# A paused TLS client lost its connection

**Found by** an independent tester of availability (a model).

**How it showed.** A remote client that did not read a 16 MiB reply for 120 s was disconnected.

**Cause.** `TCP_USER_TIMEOUT`, meant for dead hosts, also limits how long a receive window may stay closed.

**Fix.** An idle connection relies on the keepalive count. For one with output, the gateway reads `TCP_INFO` once a second,
and closes it after 120 s of silence and three unanswered retransmissions or probes.

**Cost.** A host that dies while its window is closed is noticed after up to six minutes instead of two.

**Tests.** `test_paused_tls_client.py`.
