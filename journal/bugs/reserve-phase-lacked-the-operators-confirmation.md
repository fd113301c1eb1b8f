# The simulator's phase of a nearly full zone never confirmed a witness

**Found by** the simulator: seed 53003392 on commit `2d5107fd`. The check was wrong, and the product is unchanged.

**How it showed.** A volume waited to the end of the seed: "storage-1 has restarted and may hold an old disk".

**Cause.** The zone had format 2, and so no stamps. One member was removed, and the other two crashed before the chain had changed.
[That case waits for the operator](../../docs/chain-changes.md), and `volume explain` named the command. The simulated operator runs it after the random faults, but did not in this phase.

**Fix.** It now does, only before format 3, for a chain with a removed member, and if `volume explain` gives that reason. The checks of the guests' data still apply.

**Test.** The seed passes with the same product. `src/change/reconcile_test.cc` has the rule itself.
