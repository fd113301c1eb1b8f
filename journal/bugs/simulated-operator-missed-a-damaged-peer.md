# The simulated operator did not confirm the unstamped peer of a damaged member

**Found by** the simulator: seed 54036017 on commit `f81a96cb`. The check was wrong, and the product is unchanged.

**How it showed.** A volume waited to the end of the seed: "storage-2 has found its last writes damaged, and no reachable member has them".

**Cause.** The chain had two members. One had restarted before the format gate opened, so it had no stamp. The other then restarted with damaged uncommitted records.
[That case waits for the operator](../../docs/chain-changes.md). The simulated one confirms an unstamped member whose peer has lost data, but recognized the wait by another wording of its reason.

**Fix.** It also recognizes this reason, if that names the server whose data the seed has damaged. The leader gives either reason only while no witness is proven.

**Test.** The seed passes with that change.
