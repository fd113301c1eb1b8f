# Where the time goes in the full zone

## The questions

One machine cannot answer these, because its 900 servers share 32 cores and carry a twentieth of the load.

1. At 400,000 writes/s on 900 servers, how far is a write from a bare relay over the same network, and what does it wait for?
2. In a 90 s cut of 30% and its heal, which machines finish last, and why?
3. At what load does the zone stop keeping up, and what saturates first?
