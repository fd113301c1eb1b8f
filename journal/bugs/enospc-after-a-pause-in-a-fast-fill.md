# A pause during a fast fill caused `ENOSPC` in a zone that was 85% full

**Found by** one failure of `test_zone_that_fills_evenly_has_no_write_error`, in a run whose log shows a stall of about 2 s. Open.

**How it showed.** Two of 400 writes got `ENOSPC`. 48 repetitions under load passed. With 3 to 10 of the 20 servers paused for 2.5 s,
3 of 6 runs failed, and the zone had up to 1,391 replicas instead of 1,200.

**Cause.** Chains replace the paused servers, and the further replicas take the last 15% before they are deleted again.

**A failed attempt.** With a `failure_timeout` of 10 minutes, 2 of 12 paused runs still failed, probably because the paused servers
look emptier and attract moves. That setting would only have hidden a part of the fault, so the test is unchanged, and can fail again
on a machine that stalls. No fix of the product was tried.

**Test.** `test_zone_that_fills_during_a_pause_has_no_write_error`, an expected failure that is not strict.
