# Scrubs exceeded their tenth of the budget

**Found by** an independent tester of healing (a model), as a lead.

**How it showed.** With a zone budget of 18 MiB/s, two scrubs got 1 MiB/s each.

**Cause.** Only a scrub's minimum rate was compared with the share. It was then granted, or raised to, its preferred rate.

**Fix.** Both are limited to what is left of the share.

**Cost.** None known.

**Test.** `ScrubsShareATenthOfTheZoneBudget` in `src/recovery/planner_test.cc`.
