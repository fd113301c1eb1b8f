# Writes waited 30 s beside a server with free space

**Found by** an independent tester of the core (a model), in one random schedule of read errors on three servers that were 90% full.

**How it showed.** Two volumes took no writes for 30 s, 19 of them after the last fault. Each had one full member, a temporary member on a
server at the reserve, and a retained replica on a server that was 9% full. That server's hold-down explains only a few seconds.

**Cause.** A destination whose copy keeps failing is excluded for 30 s, so that another server is tried. The search for a last resort
obeyed that too, although a temporary member copies nothing. The logs do not record an exclusion; the duration fits, and a unit test
reproduces the refusal.

**Fix.** That search ranks such a replica after the others, instead of skipping it.

**The schedule again,** three runs on real processes, none with a wrong read. One had no stall. Two stalled volumes with one copy while both other
servers were at the reserve or beyond, which is a known issue. One of those also had writes of up to 23 s on a chain of two full members, one of them over
99% full, for 15 s after the read errors had ended. That chain still completed about 100 writes a second, and the delay is not diagnosed.

**Cost, found by an independent tester (a model).** If that server's fault lasts, a write waited 5.7 to 9.7 s after a healthy member had
returned, against 0.1 s before. If the fault has ended, it waited 0.0 s against 28.5 s, so the fix stays.

**Traced, and not fixed.** In one of seven real runs the faulty server joined, and the write then took 8.7 s. `volume explain` showed one change for 5 s and another for 3 s, which are the timeouts of a delegated change and of
an unresponsive member. So the return probably starts a background change of the stalled chain, which waits for the faulty member. That member has too few observers for a slow verdict. Starting no background change while a chain
stalls would be the next thing to try. `ExpectedFailureTest.WriteWaitsForAFaultyLastResortAfterAHealthyServerHasReturned` shows a wait of 5 s in the simulator, and replaces a system test that showed it only in some runs.

**Test.** `ReplicaWhoseCopyKeptFailingTakesTheWritesIfNoOtherServerCan`.
