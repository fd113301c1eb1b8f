# A client that started during an unforced deletion lost its volume

**Found by** the author of [the guard](guard-on-last-report.md) (a model), in the simulator.

**How it showed.** A machine started after the members had reported no client, and before the deletion was committed. Its writes were
acknowledged, and `volume delete` succeeded without `--force`.

**Cause.** A status describes the past. A chain admits clients without the config service.

**Fix.** After the first check, the leader seals the members for an epoch that it never prepares, and starts no change. A seal's report lists the clients, and
no record commits past a sealed member, so the check and the closing are one step. A member with uncommitted records may have missed a commit, so every gateway must then
report after the seal. A refusal, a hidden parent, or 3 s without the command end the closure with an ordinary chain change. Nothing is stored, so a later leader sees only
a chain that does not serve, and changes it at the first request. `spec/deletion.pml` has the rule and four seeded mistakes.

| Option | Outcome |
|---|---|
| A log record that closes the volume | Rejected. It needs a working chain and a new format, and a second record that every later leader must remember to send |
| A flag in the volume's spec | Rejected. Only the head would act on it, and it costs a second commit |
| Seal without the first check | Rejected. Every refused deletion would stall the running machine |
| Without a reachable member, trust the gateways' reports, as before | Rejected. The chain may serve beyond a partition; Spin finds the loss (`GATEWAY_REPORT_SUFFICES`) |

**Cost.** One more round trip for each deletion. A volume none of whose members is reachable or known to have lost its disk now needs `--force`.
The clones of a deleted parent wait for one chain change. If the config service fails during a closure, that volume waits until it returns, and at first [its clones did too](closure-stalled-clones.md).

**A regression,** found by an independent tester (a model): with two of a parent's three servers cut off from the config service alone, the leader sealed the third, and no
change could follow, so the clones stalled until the cut ended. A volume with clones is now closed only while two members report, and otherwise needs `--force`
(`test_parent_deletion_stalls_clones.py`). That is stricter than needed where a temporary member could join, and a cut that begins during the closure still stalls the clones.
The same tester saw 2 of about 65 deletions of 300 volumes refused halfway just after `server drain`. That has [its own entry](deletion-refused-after-a-chain-change.md).

**The other guarded commands.** `snapshot revert` is checked by the head in the step that appends it. `volume salvage` seals the members, and its recorded loss stops
every earlier client. A client that starts during `volume rename` or `credential revoke` loses no data, and is in the same state as one that starts on a gateway which has yet
to hear of the committed command. A closure would only delay it.

**Tests.** `ClientGuardTest`, of which three cases fail without the closure, and the simulator's race of a client with a deletion, which then fails 2 of 300 seeds
(the mutation `deletion_leaves_volume_open`).
