# A peer on a saturated link was taken for silent

**Found by** `SaturatedLinkTest.LongWaitForTheLinksCausesNoChainChange`, when another change shifted its random numbers. It failed with 4 of 30 seeds.

**Cause.** A monitor repeats an unanswered probe every second. With a round trip of 8 s, the answer to an earlier probe ends the current one, so the
smoothed round trip was below a second. A gap of a few seconds between answers then exceeded the allowance, and the leader evicted a healthy tail.

**Fix.** The allowance is at least the round trip of the last echo, which carries its send time. The test now fails with 1 of 60 seeds.

**Wrong guess.** That the monitor had forgotten the peer between two stalls. The trace showed a probe in every second.
