# A config outage stalled chains whose members were all healthy

**Found by** an independent tester of availability (a model), by the simulator (seeds 436753 and 1495755 at `c71fb81`), and by reading
`design/delegated-change.md`, which lists the changes that it does not cover.

## How it showed

Guest I/O waited for the whole outage, with every member running and connected:

- etcd had lost its quorum, and one server then paused for 0.15 s.
- A slow verdict (the two seeds: 311 and 417 ms of lag, just after an overload had ended) came milliseconds before the outage.
- The leader could not hear one member, ran the change of a drain itself, and died.

## Cause

In each case the leader had sealed the chain, and only a leader that can commit could activate the next epoch. Only the
scheduler's changes checked for an overdue commit.

## Fix

The leader seals no chain while a commit is overdue. That alone leaves the first second of an etcd outage, any outage that
an idle leader has not noticed, and the leader's own death. So the seal now carries the change to the members that stay. One that is
not activated within 1 s runs it as a standby `ChangeRunner`, with the leader's epoch and members.

| Hazard | Why it does not arise |
|---|---|
| The store and the members are on different branches | Both decide the same epoch, so it does not matter whether the leader's commit succeeded. A standby runner never returns to the old members |
| They disagree on the order | The head is full, and no other member moves |
| They disagree on the log | Both wait for every new member, and take the longest log among those, since the runner is a witness that has not restarted. The base indexes may differ. Both are committed indexes, and a replica repeats a fetch with its first one, because a late reply names none |
| A leaving member commits records that the new epoch has replaced | A runner gives up if it was activated before it had all seal reports, so its base index includes no new write |
| The members decide two successors | A runner starts only on a member that serves the old epoch, and a decision needs all of them sealed |
| A later leader misses the epoch | As in a delegated change, every old member stores the decision first |
| A lease survives | Every old member is sealed, and none has restarted |

A joining server has no runner, so the chain still stalled if it alone missed the leader's activation. A member that has
the activation now passes it on after that second, until the process that the change named has answered.

Servers of 0.2.0 ignore the new field and answer the usual steps, and a leader of 0.2.0 adopts the decision like any other. Spin finds no violation
with one standby runner beside the leader, and finds one if the leader takes the log of a leaving member. Its model has no second
runner, and does not need the rule that an activated runner gives up. The simulator finishes about 130 such changes in 3,000 seeds.

Rejected: a return to the old members in the next epoch. If the leader's commit had succeeded, a leader of 0.2.0 would ignore that
decision. Also rejected: a commit before each seal, which slows every failover and only shortens the exposed time.

## Cost

A seal to a member that stays has about 150 more bytes. A chain that waits for a dead member sends it one request a second from each
other member. A chain that the members have changed has two copies until the outage ends. While a commit is overdue, a failover starts
after it instead of beside it.

## Tests

`sim/cluster/standby_change_test.cc` begins the outage at each 100 us after the seal, for each position of the leaving member.
`test_brief_pause_during_etcd_outage` and `test_config_outage_during_drain_of_working_chain` show it on real processes.

## Remaining

`docs/config-service.md`, "Changes of a working chain", lists the changes that the members cannot finish.
`StandbyChangeTest.ExpectedFailureChainWaitsIfTheJoiningServerFailsToo` shows one.
