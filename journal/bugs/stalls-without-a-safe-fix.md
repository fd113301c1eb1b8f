# Two stalls that the servers cannot end by themselves

Both were found by the simulator and stay open. These are arguments; no fix was built.

## The joining server of the leader's change fails in a config outage

The leader has sealed the old members A, B and C for the epoch E of A, B and J. Then the config service and J fail (`ExpectedFailureChainWaitsIfTheJoiningServerFailsToo`).
The old members could return to their chain, as [an exclusion's survivor does](temporary-member-failed-after-its-seal.md). But the survivor is the only one who decides, and here the leader decides too.

Once A and B have prepared, they cannot tell these two histories apart:

1. J failed before it prepared. The store has the old epoch, and a return is safe.
2. J prepared, the leader committed E, and J is only cut off. The store names A, B and J.

In the second, A, B and C would acknowledge writes that J lacks. A later leader that reaches only J finds a witness of E that has not restarted. If J is full, as a returning replica or that of an empty volume is,
the leader continues from it, and the writes are lost. So any rule that ends the wait in the first history loses data in the second.

| Option | Outcome |
|---|---|
| Return only if a member that stays has not prepared E | Safe, since the leader then cannot have committed it. It covers one round trip of the exposed time, and needs a reserved epoch for every change and a conditional seal. Not built |
| A joining server is no witness until it has seen a commit | Would make the return safe, but a volume whose other members fail just after a change would need `--accept-loss`, and a leader of 0.3.0 lacks the rule |
| The members decide every change | The leader runs a change only when it suspects an old member, whose answer a delegated change needs |

The same reasoning covers the other changes that the members cannot finish. After a sealed attempt, the leader may have committed that attempt. After a rebuild, the decision needs a rollback that only the leader records.
Without a full head, the order of the members depends on which reports the leader saw first.

## All members of an open successor fail

For up to nine seconds after a mass outage, the survivors may have acknowledged writes in a successor that no other node knows of. If all of them fail, the leader and the excluded members see
the same state whether or not they did. Continuing loses those writes (`OMITTED_MEMBER_IS_WITNESS` in `spec/exclusion.pml`), and that is the loss of every member of a volume's current chain.

| Option | Outcome |
|---|---|
| Commit each successor before it serves | That is the leader's own change, whose queue exclusions were built to avoid: 2.0 s against 0.45 s at the p99 in `config_storm` |
| Leave idle volumes out of the exclusion | It removes the wait only for them, and the first request of each would be in the leader's queue again |
| Ask the gateways whether they requested a successor | A gateway's answer proves nothing after its restart, and one is nearly always missing in a mass outage |
