# The simulator gave two processes one name, and reported an outdated write

**Found by** the simulator, in seeds 1455 and 1774 of a build that preceded cc43e349. The fault was in the simulator's guests, not in the
product or the ownership checker.

**How it showed.** "ownership: write succeeded although client is outdated". In both traces the volume is a clone, the chain refuses the
client as outdated several times, and its gateway restarts. The gateway then releases the client's record at once, opens a new client
number for the same process id, and the write succeeds. Neither run has a handover, and each owner of these clones ends by a release.

| Seed | Clone (source) | The source's client exits | The clone's client of that number opens | The gateway restarts |
|---|---|---|---|---|
| 1455 | v9 (v1) | client 1 on gateway-1, 25.85 s | 63.27 s | 67.37 s |
| 1774 | v5 (v3) | client 5 on gateway-0, 64.49 s | 69.62 s | 73.89 s |

**Cause.** A guest's process was named after its volume's checker and its client number, and a clone's checker had the name of its source.
The source's guest had put that name into the gateway's `exited_processes`. The restarted gateway asked whether the process of the restored
record was running, was told no, and rightly ended the client. A real process is named by its pid, start time and boot id, and does not connect
after its exit.

**Fix.** cc43e349 gives each clone's checker its own name. It changes no rule of the ownership checker, and sectors are still checked
against the source's name. It has no cost.

**Wrong guesses.** The new rules for handovers and for the expiry of owners were suspected first.

**Test.** `CloneTest.OutdatedGuestOfACloneIsRefusedAfterAGatewayRestart`, which aborts with the same violation if a clone has its source's name.
