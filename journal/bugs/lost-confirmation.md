# `volume confirm` succeeded before it had any lasting effect

**Found by** an independent tester of the metadata (a model), from reading the code, and shown in the simulator.

**How it showed.** The command said that the volume resumes. If the leader failed before the chain change was committed, the
confirmation was gone.

**Cause.** It is kept only in the leader's memory, and the request was answered at once.

**Fix.** The request ends when the next epoch is committed, or with an error after 8 s. If the leader fails first, the command repeats it at the next one.
Committing the confirmation itself was rejected: it could take effect much later, when the server has another disk image.

**Cost.** The command takes as long as one chain change.

**Test.** `RebuildTest.ConfirmationOutlastsItsLeader`.
