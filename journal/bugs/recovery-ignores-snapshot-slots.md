# Recovery did not count the slots of snapshots

**Found by** independent testers of the system's limits (models).

**How it showed.**
- New copies went to the same servers without enough slots for ever, a temporary member was refused by servers with half of their slots free, and a returning
  replica could not take the snapshots that its equal peers held.
- From 8,184 replicas on, a server with 8,000 free slots refused every snapshot.

**Cause.** Three places counted slots in three ways. Placement asked for one. The joining server asked for two for each new snapshot, although the store takes one, and
did not credit the deleted ones. The leader's admission took the number of replicas that fit into a registration for the number of slots.

**Fix.** A heartbeat has the slots and their use. A replica needs one for itself and one for each snapshot that it lacks, net of those that it deletes, in placement and on
the server. Recovery may exceed the slots by a quarter: a snapshot takes a third of the checkpoint space that a slot has, and a member cannot refuse what its chain admitted
while it was away. A new copy prefers a server that does not need this reserve, and a move never uses it. `status` names a server without slots.

**Options.** Keeping a reserve inside the slots would have lowered a documented limit. Counting absent members at admission would refuse snapshots for an outage.

**Cost.** A server inside the reserve refuses snapshots and new volumes until some are deleted. A server of 0.3.0 still asks for two slots.

**Tests.** `NewCopyTakesFreeSlotsFirstAndTheReserveLast`, `test_recovery_ignores_snapshot_slots.py`, `test_member_without_slots_never_rejoins.py` and
`test_snapshot_refused_beside_free_slots.py`.
