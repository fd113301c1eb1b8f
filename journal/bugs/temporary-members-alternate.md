# A volume in a full zone alternated among temporary members

**Found by** the simulator: seed 2016 of `83f99a63`, with eight chain changes in 30 s and no fault.

**How it showed.** The volume had one copy and a waiting write of 16 blocks. It took a temporary member, which gave it credit for one block at a time, reported that it lacked space, and was replaced. Three servers took turns.

**Cause.** A server's heartbeat showed enough space, but the write never got it. We assume that the server's other chains took it. The leader avoided that server for only 3 s, and then believed the heartbeat again.

**Fix.** The time doubles, up to 24 s, whenever a server runs out of space for the same volume again.

| `catena_sim --reserve --count 4000` | Seeds with too many changes |
|---|---|
| `49a7b3a2`, before the other fixes | 1 |
| `9f9cf369` | 4 |
| With this fix | 1 |

A changed history proves little, and only seed 2016 of those three was traced.

**Cost.** A server that has failed a volume repeatedly, and then gains space, is tried up to 24 s later instead of 3 s.

**Rejected.** Avoiding a server until its free space has grown. That figure swings with every temporary copy and credit.

**Still open.** Seed 2947 with `--reserve` has another cycle: a third copy becomes full, a planned change drops it 60 ms later, and it joins again, once a second. The reason for the drop was not traced,
and there is no scripted test.

**Test.** `VolumeControllerTest.ServerThatRunsOutOfSpaceAgainIsAvoidedForLonger`.
