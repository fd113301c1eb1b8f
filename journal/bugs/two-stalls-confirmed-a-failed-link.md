# Two brief stalls confirmed the failure of a link

**Found by** `CongestionThatAlsoDelaysHeartbeatsEvictsNoServer`, which failed with 11 of the seeds 1 to 300. [outdated-verdict-on-a-link](outdated-verdict-on-a-link.md) had left this open.

**How it showed.** A healthy server was evicted nine to ten seconds after an outage of all links, or within two seconds of its start.

**Cause.** The leader took two reports on a link within four failure timeouts, here 14 s, for one failure, and so confirmed it at the second. A link that works causes no stall, and so no report that says so.

**Fix.** Until a failure is confirmed, it starts from zero if the reporting chain's stall began over a failure timeout after the last report. No chain has left the link by then, so the earlier
stalls have ended because it worked. The test then passed with each of 471 seeds.

**Option.** Reporting the duration of the silence is more direct, but needs a new field, and a rule for servers that do not send it.

**Cost.** If an unconfirmed stall ends for another reason, the next one waits for the whole confirmation.

**Test.** `VolumeControllerTest.TwoBriefStallsDoNotConfirmTheFailureOfALink`.
