# The full zone with 0.3.0 and 0.4.0

## The questions

These were written before the runs. One machine cannot answer them: its 900 servers share 32 cores, carry a twentieth of the load, and use neither disks nor TLS.

1. At 400,000 writes/s on 900 servers, is the write p99 through a cut of 30% and its heal lower with 0.4.0 than with 0.3.0, on the same machines?
2. How long do the stall and the heal take if the cut reaches all machines at once? The earlier runs' cuts took a second to spread, which is four times the detection.
3. What do the slowest writes wait for now?

A zone of 15 small machines first checks the scripts, because the full one has 880 cores.
