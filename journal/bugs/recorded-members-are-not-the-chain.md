# Guards took the recorded members for the chain

**Found by** independent testers of the core and of the leads (models), on real processes.

**How it showed.** While an exclusion's successor served without the leader's knowledge:

- An excluded member's report let `volume delete` remove a volume that was being written.
- Its confirmation of a forced deletion released the name, and a new client then wrote to the deleted volume. The same happened
  beside a drain whose delegated change the leader had abandoned.
- `server remove` and `volume salvage` gave up a temporary member with the only copy of a write, without asking.

`server remove` also gave up a preserved replica, which no check counted as a copy.

**Cause.** Each of them read `record.members()`.

**Fix.** `chain_members.h` answers which servers are certainly, and which possibly, in the chain. It covers the open successor, a reported
decision and the last delegated change, even an abandoned one. A decision that arrives after the deletion narrows the servers that
can release the name, which covers the change of an earlier leader.

Requiring every recorded member to confirm a deletion was rejected: one dead server would reserve the name.

**Cost.** The name of a volume that is deleted with an open successor stays reserved until a survivor returns or is removed.

If any possible member releases the name, the simulator's phase of commands fails 5 of 766 seeds.

**Tests.** `UnheardSuccessorTest` and the tests of removal in `sim/cluster/exclusion_test.cc`, `sim/cluster/name_reuse_test.cc` and
`tests/system/replication/test_removal_of_preserved_replica.py`.
