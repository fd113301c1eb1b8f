# A snapshot command decided on a table from an earlier term

**Found by** the simulator: seed 41010484 on commit `f81a96cb`, one of the first 40,000 of a campaign.

**How it showed.** `snapshot delete` succeeded, and the snapshot remained. In a scripted test, `volume clone` also succeeded for a snapshot that had been deleted.

**Cause.** The leader matches a head's report to its query by the request id, and each leader counted those ids from 1. A partition held the head's reports for config-1.
Meanwhile config-0 led and created the snapshot. When config-1 led again, its query had the id of a held report, whose table lacked the snapshot.
The head orders requests by term and id, but the report has only the id.

**Wrong guesses.** Two deletions of that snapshot were pending across the election, so the recorded progress of the first was suspected, and then the deletions that a replica learns in a backfill.
The trace does not show the content of these messages. A build that logged them showed the old table.

**Fix.** The ids begin at the term times 2^32, like those of flattening. The other requests of the leader and of gateways have random ids, or ids with the term or epoch.
A field for the term in the report would have protected only upgraded heads.

**Cost.** Five more bytes in each request and report. No format changes.

**Tests.** `DelayedReportTest` in `sim/cluster/command_outcome_test.cc`.
