# A failed handover took effect after an attachment

**Found by** an independent tester of ownership (a model), on real processes.

**How it showed.** `volume handover` failed while the target's gateway was paused or reached no server. The operator ran `volume attach`
and booted the machine anew. When the fault ended, the outdated client took the volume and overwrote the new owner's data.

**Cause.** The gateway dated the handover by the commit index of its own query, however late that succeeded.

**Fix.** The leader reads the version of the owner table from the head, commits it under the request's key, and sends it along. The
gateway makes the handover only if its query finds that version. While the operator still waits, the leader reads it again.

An independent tester of this fix (a model) then showed that a late or repeated handover went to whichever client was the newest by then, even an
outdated one, if the target had exited. So the leader first asks the gateway for its newest client, which has no effect, and binds the handover to that one too.

| Option | Outcome |
|---|---|
| A deadline in the message | Rejected. A paused gateway cannot tell how long the message has waited |
| Use the leader's commit index as the handover's | Rejected. A source that first writes between the two queries would end a handover that the command reports as made |

**Cost.** Round trips to the gateway and the head, and a commit, for each handover. A gateway of version 0.3.0 ignores the version, and the client is bound only from format 4.

**Tests.** `OwnershipTest.DelayedHandoverDoesNotPassALaterOwner`, `OwnershipTest.RepeatedHandoverDoesNotReachAnotherClient`,
`ClientSessionTest.HandoverIsRefusedIfTheOwnerHasChangedSinceTheCommand`
and `tests/system/commands/test_failed_handover_applies_later.py`.
