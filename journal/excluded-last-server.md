# Writes waited 30 s beside a server with free space

**Found by** code review, from an independent tester's (a model's) report of one such stall. That run was not repeated.

**How it showed.** In a unit test: a copy keeps failing, so its destination leaves the chain and is retained. One of the two members
then fails, and no other server is left. The leader finds no second member.

**Cause.** A destination whose copy keeps failing is excluded for 30 s, so that another server is tried. The search for a last resort
obeyed that too, although a temporary member copies nothing.

**Fix.** That search ranks such a replica after the others, instead of skipping it.

**Test.** `ReplicaWhoseCopyKeptFailingTakesTheWritesIfNoOtherServerCan`.
