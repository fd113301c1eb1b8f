# A hot volume's servers were dropped as slow

**Found by** the capacity simulator.

**How it showed.** Some seconds after one volume had saturated its chain, a healthy member was held down for a lag of 40 ms and left all its chains: in 2 to 3 of 16 seeds of `hot-volume` with eight servers.

**Cause.** Load excused a lag only above 1.5 times the server's usual work. A load that caused no lag in its first second became the usual, although it was 38 times the zone's median.

**Fix.** Load also excuses a lag at eight times the median, if the server completes 512 requests within one tolerance. Without the second condition, the only active volume of an idle zone would hide every gray fault.

**Cost.** A gray fault of a server that still carries such a load is not detected. A hang is, because it ends the heartbeats or the work.

**Test.** `NoVerdictTest` with `hot-volume`.

## Remaining

See `chance-delays.md`.
