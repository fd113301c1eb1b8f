# A gateway did not reach the first leader for seconds

**Found by** a rare failure of `test_every_operation_behaves_as_the_openapi_description_says` on a busy machine. 3.2 s after the election,
`volume attach` still answered that gateway-1 had not connected to the leader.

**Cause.** A replica that has not loaded the store drops a gateway's request, so that the gateway tries another one. The gateway doubles its
limit of silence with each attempt, from 2 s up to 32 s. When the store became available, the gateway kept waiting for the dropped request. Its probes
of the other replicas did not help if they named the replica at which it already waited, because it never leaves a leader for being slow.

**Wrong guess.** The gateway's poll backoff was suspected first, but that is at most 1 s.

**Fix.** The replica remembers each gateway's last dropped request, and answers it with a retry-after once it has loaded the store. That also helps
gateways of 0.2.1. A shorter limit in the gateway would have made all gateways move their subscriptions whenever a leader is overloaded.

**Test.** `SlowStartTest`. Before the fix it failed for 3 of its 5 delays.
