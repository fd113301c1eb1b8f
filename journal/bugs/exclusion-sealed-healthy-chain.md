# An outdated exclusion notice stopped a healthy chain

**Found by** an independent tester of the core (a model), on real processes.

**How it showed.** Two members were silent for half a second. The config service and a server without a replica of the volume then failed.
The volume's next write waited for the whole config outage, although all three members ran.

**Cause.** The survivor sealed itself together with its temporary member, which was dead, and an exclusion's change has no way back.

**Fix.** The first survivor seals itself after the other members of the successor have answered their seals.

A probe before the first seal was rejected: it costs two more messages for each volume in a mass fault, and a server of version 0.3.0 refuses it.

**Cost.** The survivor's own seal no longer overlaps the round trip.

**Later.** A temporary member that fails or lacks the space after its seal needed [a way back](temporary-member-failed-after-its-seal.md).

**Test.** `ExclusionTest.LostTemporaryMemberDoesNotStallTheReturnedChain`.
