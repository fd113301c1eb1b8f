# A deposed leader denied a volume whose creation its successor had finished

**Found by** the simulator: seed 61044303 on commit `7c1e1691`, and on `f81a96cb`.

**How it showed.** `volume create` succeeded, and 0.1 s later a client was told "volume does not exist".

**Cause.** [An earlier fix](unknown-name-from-a-deposed-leader.md) makes a new leader wait for 1.1 s before it assigns a name. Here a predecessor had assigned the name, so the repeated request skipped that wait.
A volume exists for gateways only from its first activation, which the deposed leader had not seen.

**Fix.** Every attempt of a creation or cloning waits, whether or not it assigns a name.

**Limit.** The new leader activates such a volume by itself. A client that learns of it from `volume show`, without the answer to its creation, can still be denied in that second (no test).

**Cost.** A repeated creation in the first 1.1 s of a leadership waits until then.

**Test.** `DeposedLeaderDoesNotDenyAVolumeWhoseCreationItsSuccessorHasFinished`.
