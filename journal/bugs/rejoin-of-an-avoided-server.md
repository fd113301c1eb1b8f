# An evicted server rejoined and left its chain eleven times in two seconds

**Found by** `OneWayPartitionBetweenMembersConvergesWithoutOscillation`, when one more write to the servers' disks shifted the simulator's
random numbers: 25 chain changes against a limit of 20. With the world's seeds 1 to 18, the case with the middle member failed in 11, always with 25.

**Cause.** The first eviction holds a server down for 1 s, but the volume avoids it for 3 s. The scheduler knows only the hold-down, so it let the
server rejoin. The next write stalled, the planner dropped the avoided server at once and without a new penalty, and the scheduler let it rejoin again.

**Fix.** The leader refuses a background change that adds a server which the volume still avoids. Ending the avoidance at the rejoin would also break
the cycle, but the guest would then wait for a new verdict on the link one second after the first.
