# Late flattening steps filled three servers to 100%

**Found by** an independent tester of recovery (a model).

**How it showed.** A gateway was paused for 30 s while 30 clones were being flattened. It then ran every step that had waited in its socket, and all three
servers of 64 MiB had 0 B free.

**Cause.** Only the leader guarded the reserve. It charged a step for 20 s after sending it, while the gateway counted the same 20 s from its arrival. An election
dropped the charges too.

**Fix.** The members decide, as they do for copies, and the leader's `FillLedger` is gone.
- A flattening's fill has the flag `must_leave_reserve`. A guest's fill for a write of a sector has not.
- The commit message that grants credit also says whether all requested credit of that server lies above its reserve. So concurrent clones cannot each take the same last space.
- The head probes the chain for each batch of such fills, because the last commit message of an idle chain may be old.

The first version stopped at 12% free on the simulator's stores of 2 MiB: a step's credit is up to four times its size, and refused steps were all repeated together.
A step now takes at most a sixteenth of the free space, and its repetition has a random delay. The standing credit of idle volumes then still stopped it early, so only requested credit counts, and such a fill always requests its own.

An expiry in the step was the other option, but the nodes share no clock.

**Cost.** A probe for each batch, in parallel with its lookup. Members and gateways of 0.3.0 ignore the flag, so during an upgrade only the leader's floor of 8% applies, as in 0.3.0.
A step that is already on its way still runs after `recovery pause`: at most 4 MiB for each clone (`KnownIssueStepThatAPausedGatewayHasReceivedRunsAfterAPauseOfRecovery`).

**Tests.** `StepsThatAPausedGatewayRunsLateLeaveTheReserve` and `MemberRefusesTheFillsOfAFlatteningButNotThoseOfAGuest`.

## The fix removed the only guard of older servers

An independent tester (a model) ran the same case in the middle of an upgrade. A server of 0.3.0 ignores the request to leave its reserve, and the leader's ledger was gone, so 15 s of pause filled it completely.
The program before the fix passed. Restoring the ledger would keep a second rule only for upgrades, so a flattening now waits until its clone's servers are upgraded, and `status` says so.
`test_flattening_fills_reserve_of_old_servers.py` shows it.
