# etcd lost two kinds of record that were empty

**Found by** the audit's [snapshot scenarios](../reports/snapshots-under-faults.md), twice in about 2,600 commands.

**How it showed.** `volume delete` of a clone's parent exited with 1 and "does not exist" after it had deleted the volume. Both times the
config leader was cut off during the command. Such a deletion waits for the chain, so it is interrupted more often than another.

**Wrong guesses.** That the tenant's token changed the request's id, and that a leader without etcd had sent the deletion to the chain. A
reproduction for each passed. The third one held the command back until the next leader had released the name, and failed with either token.

**Cause.** A `MetadataChange` must not have an empty value, because `store_layout.cc` encodes an erasure that way. A protobuf message without a set
field is empty. Two writers relied on the key alone, so every replica that read etcd lost their records. The simulator's store kept them, so its tests of both passed.

| Record | Without it, under the next leader |
|---|---|
| The start of a deletion of a volume or tenant | The repetition of an interrupted deletion fails with 404 |
| The name of a deleted tenant (found by reading the other writers) | A request without `Catena-Expected-Id` reaches a newer tenant of that name, and `config restore` can bring the deleted tenant back |

**Fix.** Both records have a field. The simulator's store drops empty values too. A check in `Committer::write` would abort a leader for a mistake
that loses less than that, and empty stamps mean the same as none.

**Tests.** `RepeatedRequestTest.InterruptedDeletionSucceedsAndNeverReachesANewerVolume`, `test_reused_tenant_name.py`.
