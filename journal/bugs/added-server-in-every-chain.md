# An added server was in every new chain

**How it showed.** After a tenth server was added, it was in all of the next 24 chains. New volumes are often the busiest, and one fault then touched them all.

**Cause.** Placement takes the emptiest server, and thin volumes do not change that.

**Fix.** A server whose last three volumes are among the newest `3 / (1.75 × share)` gets a cost that only nearly full servers exceed. The rule reads the volume ids
that the server has, so it needs no history that a new leader would lack. A factor of 2 allows 3 of each 5 chains, which is 15 of 24 and above twice the share of 7.2.

**Test.** `PlacementTest`, at 0, 50 and 80% usage.
