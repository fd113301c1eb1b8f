# Elections postponed replacements and the scrub

**Found by** code review.

**How it showed.** With an election every 25 s and a `replace_delay` of 30 s, a dead server was never replaced. With few
volumes, no scrub ever started.

**Cause.** A new leader started every hold-down again. It also started at a random volume with no scrub credit, and ten
volumes earn their first after 33 hours.

**Fix.** The leader saves the outages' durations, the scrub cursor and the credit in the cluster record every 10 s.
Durations need no common clock. The cost is one small commit in that time. A scrub whose grant fails, which a tester
noticed was dropped for a whole interval, is tried four times.

**The first version kept every store from becoming idle.** Each server stores each new revision, so none released its
map cache any more. A test that waits for that eviction failed. Without an outage, the record now goes with other
commits, or once in ten minutes.

**A tester found two hold-downs that now ended early** (`test_hold_down.py`): the end of a correlated fault was not saved,
and a restart just after a long maintenance counted as a crash loop. Both are fixed.

**Tests.** `test_replacement_across_elections.py`, `ScrubContinuesAcrossElections` and `FailedScrubIsRepeated`.
