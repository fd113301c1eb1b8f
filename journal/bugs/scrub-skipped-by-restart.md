# A restart skipped a member's scrub for a whole interval

**Found by** an independent tester of the core (a model), from reading the code.

**How it showed.** In the flow simulation, a member that was down for 20 s during its scrub, or when the scrub fell due, was
not scrubbed in that interval. With two members down, none of the three was. Damage could then stay undetected for twice
`scrub_interval`, or longer after another restart.

**Cause.** The scheduler queued scrubs only for full members, and discarded a queued scrub whose member was absent, had no
full peer, or was in a long chain change. That kept the limited scrub queue free for other volumes.

**Fix.** Such a scrub waits in a set outside that queue, and returns to it when the volume is planned again and the member
can be scrubbed. It is discarded with its replica.

**Cost.** The set has at most one entry for each replica. A new leader does not inherit it.

**Tests.** `DeferredScrubTest.*`, all three of which failed before the fix.
