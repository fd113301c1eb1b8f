# A write waited beside a server that was held down

**Found by** the simulator, and shown on real processes by an independent tester of the core (a model).

**How it showed.** In a zone of three servers, one had restarted several times. When another crashed, writes waited 16 s for the hold-down.

**Cause.** Even the last resort for a second member refused a server that was held down.

**Fix.** It ranks such a server last instead. A hold-down protects working chains from a flapping server, and a stalled chain has nothing to lose.

**Cost.** A server that still flaps causes further chain changes of that volume.

**Test.** `PlannerTest.HeldDownServerIsTheLastResortForASecondMember`.
