# A cut-off gateway kept refusing writes after `--read-write`

**Found by** an independent tester of the clients (a model).

**How it showed.** With its gateway cut off from the config service, a VM got `EPERM` for the whole partition, although
`volume update --read-write` had succeeded and its reads were answered.

**Cause.** The gateway refuses a write from its cached flag, and only a write would have made the chain send the newer record.

**Fix, in part.** A refused write makes the gateway ask the chain for its record, so a repetition succeeds.

**Open.** The first write is still refused. Holding it until the chain answers would queue it in its session, where it counts
as the client's first write for fencing, and every refusal on a read-only volume would wait for the chain. That was not built.

**Test.** `test_write_succeeds_after_read_write_update`; its case `first_write` is an expected failure.
