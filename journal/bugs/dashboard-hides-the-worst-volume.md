# The dashboard hid the worst volume, and compared a rate with the wrong budget

**Found by** an independent tester of the operator's tools (a model), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| The filter for unhealthy volumes showed 15 degraded ones, without the unavailable one or a total | The API lists by name | The examples of the status's problems come first, the critical ones before the others. The note counts the zone's unavailable and degraded volumes |
| The explanation was off the screen up to 1,440 pixels | No cell could wrap | They wrap |
| A selected command was lost every 3 s | Explanations contain durations, so they always differ | An element with a selection is not redrawn |
| The zone's copy rate seemed ten times its budget, in `status` too | It stood beside the budget of the busiest server | Both give the zone's budget, and then that server's part |
| "New full copies" never fell | It is a running total | The label says so |

**Rejected.** Fetching every unhealthy volume and sorting in the browser. In a mass fault that is 39,000 volumes every 3 s, from the leader.

**Limit.** A problem names at most ten volumes, so further unavailable ones appear in the order of their names.

**Tests.** `test_dashboard_shows_the_unavailable_volume_first_with_a_selectable_cause`, and the budget's text in `test_dashboard.py` and `test_status_details.py`.
