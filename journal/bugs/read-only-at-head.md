# A read-only volume acknowledged writes

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** A gateway that was cut off from the config service kept writing after `volume update --read-only`
had succeeded.

**Cause.** Only the gateway checked the flag.

**Fix.** The head checks it too, and the command waits for the chain. The head answers with the status of a fence and
a marker, because a gateway of 0.2.0 would resend on a new status forever.

**Cost.** The command fails after 8 s if the chain does not work.

**Test.** `tests/system/ownership/test_stale_volume_spec.py`.
