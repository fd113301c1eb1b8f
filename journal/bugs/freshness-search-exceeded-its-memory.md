# The largest search of the freshness model exceeded its memory

**Found by** `spec/check.py --full`.

**How it showed.** The search with four stamps, two writes and three restarts stopped after 100 million states and 33 minutes, at its limit of 12,000 MB, with no violation.

**Cause.** After the last restart nothing reads the copies of the disk, but states that differed only in them were stored separately.

**Fix.** The last restart resets those variables. The bounds and assertions are the same, and the search completes with 32 million states.
As a check of that reduction, the unchanged model was searched with 24,000 MB and without `-DCOLLAPSE`: 131 million states, complete, no violation.

**Test.** That search, and the model's seeded mistakes, which are all still found.
