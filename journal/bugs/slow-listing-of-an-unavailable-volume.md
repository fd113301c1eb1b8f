# `snapshot list` of an unavailable volume took 10 s

**Found by** an earlier check of the product (a model), which left only a note. A read is promised to return within 2 s.

**Cause.** Only the chain has the list, and the query waited as long as a change of snapshots does.

**Fix.** It fails after 1.5 s if the leader knows the volume to be unavailable.

**Options.** A limit of 1.5 s for every listing was rejected. The listing is what makes the leader repair an idle chain, which it starts after 2 s if the head only hangs.
The nightly backup would then fail where it now succeeds late. So a listing still waits up to 8 s for a chain that can be changed.

**Cost.** The commands that begin with a listing, such as `snapshot export`, also give up on an unavailable volume after 1.5 s.

**Test.** `StalledListingTest` in `sim/cluster/command_outcome_test.cc`. `sim/cluster/known_issues_test.cc` asserts the waits that remain: that listing, and a resize or a snapshot's creation without a working chain.
