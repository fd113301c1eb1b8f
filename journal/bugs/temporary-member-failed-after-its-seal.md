# A temporary member that failed after its seal stalled a chain whose members had returned

**Found by** the author of [the deferred seal](exclusion-sealed-healthy-chain.md) (a model), in the simulator. It was not shown on real processes.

**How it showed.** A lone survivor had sealed itself for an exclusion's change, in a config outage. Its temporary member then failed, or had no space. The excluded members returned, and the volume waited for a leader.

**Cause.** The change had no way back, unlike a delegated one.

**Fix.** Until it sends the decision, the survivor alone knows that the successor will never exist. So it may run the delegated change's return to the old members, in the next epoch, which the leader reserves with the exclusion.
Every old member is sealed and stores that decision, so any later leader finds it, as for any delegated change.

| Hazard | Why it does not arise |
|---|---|
| The leader adopts the successor from the temporary member | The survivor returns only before it sends the decision. Spin finds the loss otherwise (`REVERSION_FOLLOWS_RECORDING`) |
| A restarted member's earlier process holds leases | A member answers the probe only if it still serves the old epoch, and the later requests name that process |
| The survivor gives up a slow temporary member for old members that stay away | It goes on asking the temporary member until all old members have answered one round of probes |

Undoing the survivor's seal was rejected. It has durably prepared the successor, and its credit and ownership state of the old epoch are gone.

**Cost.** One more epoch for each exclusion. While such a change waits, the survivor sends each excluded member a probe every 2 s. A leader or server of 0.3.0 takes no part, and the volume then waits as before.

**What remains.** Once the decision is sent, the temporary member is a member, and its failure needs a leader like any other.

**A leader that returns meanwhile** was a lead from a review. Its epochs exceed the reserved one, and only the leader that has reserved it sends notices. `ReversionRaceTest` starts it at 64 moments, and found no fault.

**Tests.** `ReversionTest` in `sim/cluster/exclusion_test.cc`.
