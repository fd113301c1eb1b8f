# A config outage during the deletion of a parent stalled its clones

**Found by** the author of [the closure](client-between-check-and-deletion.md) (a model), as its cost, and then shown on real processes.

**How it showed.** The config service failed during an unforced `volume delete` of an image. Its running clones waited for the whole outage.

**Cause.** The closure was an ordinary seal, which also ends reads, and only a leader could start the next epoch.

**Fix.** There were two exposed periods, and closing only the first would have halved the risk.

- A closure's seal stops the log, but the member keeps answering the reads of snapshots, with their leases. It refuses lookups of the snapshot table, so no new reader starts.
  For reads it is a member that has not been sealed, and the next seal reports its leases as usual.
- The change that opens the volume again is a [standby change](sealed-chain-in-config-outage.md), since a closed member has taken part in no other. Its members would start the next epoch with the spec
  from before the deletion, and admit a client. So the change waits until the hidden record is committed, and each seal comes with that record. Spin finds the loss without either rule.

**The volume itself still waits,** if a client starts after the closure. No fix is safe: the deletion may have been committed, and members that open again after a timeout acknowledge writes
that it then destroys (`CLOSURE_TIMES_OUT` in `spec/deletion.pml`). The volume had no client, and the operator had asked for its deletion.
`KnownIssueNewClientWaitsForAConfigOutageThatBeganDuringADeletion` asserts the wait.

Opening the members in the same epoch was rejected. They would have to lower their sealed epoch, which is what stops an abandoned delegated change.

**A wrong guess.** We suspected that a new leader leaves an idle volume closed, until a later outage stalls its first client. The scheduler changes that chain as it does after a restart
(`NextLeaderOpensAnIdleVolumeBeforeAnotherOutage`).

**Cost.** Each seal of a hidden volume carries its record. A server of 0.3.0 takes the closure for an ordinary seal, and stalls the clones as before. So does the failure of a member while the volume is closed and no leader runs.

**Tests.** `sim/cluster/closure_test.cc` begins the outage at each 200 us after the first seal. `test_config_outage_during_parent_deletion.py` shows it on real processes.
