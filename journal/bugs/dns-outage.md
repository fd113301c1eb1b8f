# A DNS outage blocked a node's event loop

**Found by** code review.

**How it showed.** With a config replica addressed by name and a silent name server, a gateway that tried that replica
stopped serving its volumes for the resolver's timeout, again and again.

**Cause.** The transport called `getaddrinfo` on the event loop.

**Fix.** `AddressResolver` looks a name up on its own thread. Messages wait for the result, and after 2 s the connection
counts as failed. Numeric addresses, which all storage servers register, use no thread.

**Cost.** The first connection to a name starts one backoff step later, because the dial timer polls for the result.

**Tests.** `test_dns_outage.py`, and `MessageWaitsForTheResolutionOfAHostName`.
