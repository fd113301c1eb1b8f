# A rebuild undid a confirmed renaming or protection

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** While a volume's servers were down, `volume rename` and `volume update --protect` succeeded. etcd was lost before the servers returned.
After an unforced rebuild the name opened the retired volume again, and the protected one could be deleted.

**Cause.** A rebuild takes both from the servers, but the commands gave up waiting for them after 1 or 2 s, and reported success.

**Fix.** They are `pending` until one server has stored the record, as a change of `--read-only` is until all have.

The end of `volume import` gives the volume its name, and did not wait at all. After such a rebuild, a second import would have deleted the volume as abandoned. It now waits like a renaming.

**Options.** The first version included the limits. Three tests of forced rebuilds set a limit on a volume without servers and expect success, and a lost limit harms no data, so `rebuild.md` lists that instead.

**Cost.** On a volume without a running member, these commands take 8 s and exit with 1, although they have taken effect.

**Tests.** `test_rebuild_undoes_undelivered_changes.py`, and `ImportIsPendingUntilAServerHasItsName`.
