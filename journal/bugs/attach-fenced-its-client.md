# `volume attach` fenced the only client of the gateway that it named

**Found by** the simulator, once its excuse for `EPERM` after a lost session and an attach was removed. That excuse had covered every
client of the volume for the rest of the seed. Without it 2 of 30,000 seeds had failed, undiagnosed. With half of all faults set to
attaches and reconnects, 24 of 6,000 short runs failed, and their traces showed four causes.

| Cause | Result |
|---|---|
| The attach gives the session a new generation, which its gateway learns only from the reply to a close. The reply was lost, or was that of a duplicate, so the returning client claimed its old generation. | Fixed |
| An attach that finds no session goes to the gateway's next newest client, but only if the table's version has not changed since. A restarted gateway opens and closes the session of every absent client, which changes it. | Fixed |
| The same attach, followed by a restart or change of the head. A client that connected before the new head also starts fenced if the attach chose a session that has closed since. | Open |
| The client had closed its socket, and the attach chose the open session of a killed anonymous one. | The head selects among open sessions; a known issue already |

**Fix.** `SessionOrder::History` remembers whom the last attach chose, or that it chose nobody, until a later generation is assigned. The
conditions on the returning client are those that a restored fence already had. No format or message changes.

**What remains.** That memory is lost with the head. A durable form needs a field in the session table, which 0.2.0 must decode, and
the fence in the config record does not say whether its attach is still unclaimed. The failure is a refused write, and a second attach ends it.

**The simulator** now allows a sole guest `EPERM` only if an attach ran between the start of its process, or a close of its connection, and its
next successful write. 10,000 of the short runs pass with that. A first version that covered only closed sockets failed in 5 of 8,000, all of the third cause.

**Tests.** `AttachTest` in `sim/cluster/attach_test.cc`. Two cases fail without the fix, two check that no older client gains the
right to write, and one asserts the open fault.
