# A command's answer and its effect differed

**Found by** independent testers of snapshots, ownership and the Cinder driver (models), on real processes.

**How it showed.**

- After a stall of 16 s, `snapshot revert`, `delete` and `create` failed definitely, and took effect when the chain resumed.
- A revert that was repeated with its key after a 504 was applied again, and discarded newer writes.
- A deletion, a growth, an attachment and a revocation that were committed and waited for their chain got 422, like a refusal. Cinder
  showed a volume as available that Catena deleted later.
- If the leader failed between an update or attachment and the record of its result, the repetition applied it over a later one.
- A deleted parent accepted `update`, `attach` and `nvme create`, even a protection while its deletion was pending.
- A creation without a third server blamed the config service, or printed only a follower's redirect.

**Cause.** Whether a request had sent or made its change was a local variable of one attempt, and each command chose its error code
by itself. The client dropped its own knowledge of an unanswered attempt at any final error.

**Fix.** Each request has a `RequestProgress`, stored under its key. An operation records its effect in the step that causes it, and the
committer puts that record into the same commit as the change. A later attempt only waits. `RequestLog` turns every error of a
request with progress into one of three codes that share the status 504, and stores only refusals and successes as final.

A change of a snapshot table is recorded before it is sent. The next command on that volume, whoever sends it, first resolves the
record from the head's report, because its own change could hide the outcome.

| Option | Outcome |
|---|---|
| A request id in the revert's log record and in the table | Rejected. It needs a new format, the record's tag has 28 bytes, and a later change still erases the evidence of a creation or deletion |
| Detect an effect from the catalog's write count | Rejected. An import deletes abandoned volumes before it can be refused, and a query can start a chain change |
| Let the client call every error after a 504 uncertain | Not enough: it does nothing for the API's other clients. First rejected, and then added (see below) |
| 202 for a pending change | Rejected. Released clients take 2xx for completion, but repeat a 504 |
| Exit status 4 | Rejected. Scripts that test for 1 would miss the failure. The line on stderr has a fixed prefix instead |

**Cost.** One more small record for each change that takes several steps, in commits that took place anyway. A creation with `count`
that runs out of space halfway gets 504 instead of 507. A lost metadata store forgets the keys.

**What testers of the fix (models) found.**

| Gap | Fix |
|---|---|
| After a loss of etcd, the repetition of an applied revert was refused before it reached the log, and the command trusted that | No refusal clears the client's knowledge of an unanswered attempt |
| `server drain --wait` and `config restore` failed plainly after an earlier request had succeeded | The commands' common wrapper qualifies any error after a change |
| A pending `volume resize --reconnect` never reconnected, because the waiting attempt did that | The volume's record holds the pending reconnect |
| A repeated deletion with `count` resolved its names again, and deleted an older volume that had been renamed into the range | The progress counts the finished names |
| The repetition of a pending clone failed for good once its snapshot was deleted | It only waits for its volumes |
| On a stalled chain, the commands that list snapshots first gave up each attempt after 3 s, and blamed the config service | That query waits for the leader's 8 s |
| A repeated `config rebuild` was refused as needless | Its result is stored under its key |

**Why the simulator missed it.** Its model followed the log, its operator sent no key, and no stall outlasted two attempts. It now counts the
commands that were not refused, and has a phase of long stalls. With the progress dropped between attempts, 8 of 78 seeds failed.

**Tests.** `sim/cluster/command_outcome_test.cc`, `sim/cluster/repeated_request_test.cc`, `src/admin/admin_client_test.cc`,
`CommitterTest.OutcomeSharesTheCommitOfAChangeWithAnEarlierPosition` and `tests/system/commands/`.
