# The simulator failed seeds for documented waits and refusals

**Found by** the simulator, in seeds 2503 and 2524 at the commit that made a new leader [wait before it assigns a name](unknown-name-from-a-deposed-leader.md).
That change gave most seeds another history. Both failures were in the checks.

| Seed | What happened | Change of the check |
|---|---|---|
| 2503 | A server was removed while a clone was being created on it, and only two others were above the reserve. `volume explain` advised `server add`. The simulated operator adds servers only for a wait that the stores justify, and that rule knew only writes and copies. | A volume without an epoch also justifies it, if fewer than three usable servers have a block above the reserve. It must then become active. |
| 2524 | After the faults, 1,000 operations must succeed within 600 s. Two clients competed for each volume, and each round of requests waited for one or two holds of 60 s. 996 had succeeded after six rounds. | A round of at least 60 s with both a success and a refusal extends the limit by one hold, to at most 1,200 s, a cap that a reviewer (a model) asked for. Each round must still end within 300 s, and each refusal be justified. |

Seeds 9310006692 and 9310009925 at `b153c3ef` were a third fault of the checks. They make one server's reads hang, and expect a scrub to reveal it. But the zone had format 2, in which the
only, unidentified client cannot write, so the volume was empty and nothing read it. On an empty volume the whole disk now hangs, and the server must still be replaced.
