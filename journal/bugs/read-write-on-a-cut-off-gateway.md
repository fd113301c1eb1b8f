# A cut-off gateway kept refusing writes after `--read-write`

**Found by** an independent tester of the clients (a model).

**How it showed.** With its gateway cut off from the config service, a VM got `EPERM` for the whole partition, although
`volume update --read-write` had succeeded and its reads were answered.

**Cause.** The gateway refuses a write from its cached flag, and only a write would have made the chain send the newer record.

**Fix.** The write waits in its session until the chain has answered a probe, and fails only if the volume is still read-only. A first fix
refused it and asked afterwards, so only a repetition succeeded. The wait cannot fence anyone, since the session asks for nothing meanwhile.

**Cost.** A refusal takes a round trip, or up to a second after another, and waits while the chain is stalled.

**Test.** `test_write_succeeds_after_read_write_update`.
