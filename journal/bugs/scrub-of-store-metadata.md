# Scrub skipped what only a restart reads

**Found by** an independent tester of the core (a model). The tester of the store had noted the cached pages as a lead.

**Symptom.** One bit flipped in the log of each of three quiet servers, with five scrubs in between. A clean restart then
failed all three stores.

**Cause.** A scrub is a scan, which reads data blocks and uncached map pages. The log, the checkpoint, its superseded pages
and the stored copies of cached pages were read only at a start, and a store with few writes never replaced them.

**Fix.** Memory has the content of all of these, so the store rewrites them instead of parsing them: one complete checkpoint for
each round of scrubs. It recognizes a new round when a volume is scrubbed again, so it needs no setting. Cached pages are too
many to rewrite, so they are read one at a time, and only damaged ones are replaced.

**Cost.** One checkpoint per `scrub_interval`, and one after each start at the first scrub. Damage that a checkpoint replaces
is not reported.

**Tests.** `RecoveryTest.ScrubRemovesDamageFromAllThatOnlyARestartReads` and `tests/system/store/test_scrub_of_log.py`.
