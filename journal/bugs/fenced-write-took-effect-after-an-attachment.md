# A refused write took effect after `volume attach`, in format 2

**Found by** the simulator: seed 54038416 on commit `f81a96cb`.

**How it showed.** A guest got `EPERM` for a write, and later read that write's data. It had overwritten another client's acknowledged write.

**Cause.** A blocked link held the write of a fenced session. The gateway resent it through another member, and the head refused that copy. `volume attach` then lifted the fence, the session kept its token, and the first copy arrived.
The head remembers its final refusals for this case, but left out those that depend on the owner table. That is right from format 3 on, where each acquisition has a new index.

**Fix.** It also remembers the refusals of a fenced session. A copy is valid for one epoch, so memory suffices.
A new token at the attachment was no option: the table is a function of the log, which servers of 0.2.1 must compute alike.

**Limits.** A head of an earlier release still has the bug. The head remembers the last 1,024 refusals of a volume, so a copy that is overtaken by more of them can still take effect (no test). Both end when the format gate opens.

**Cost.** A write that was refused before the attachment, and whose reply was lost, now fails when it is resent.

**Test.** `OwnershipTest.FencedWriteOfFormat2StaysRefusedAfterAnAttachment`.
