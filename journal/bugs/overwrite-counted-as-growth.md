# An overwrite counted as a copy's progress, and recovery entered the reserve

**Found by** the simulator's `--reserve` seeds: about 1 in 1,500 ended with a server one to five blocks inside the 5% reserve.

**Cause.** `RecoveryAccount` deducts a replica's growth from the blocks that it still lacks. The store counts an overwritten block twice until
it has read the old entry, so overwrites looked like growth. The account then believed the copy complete, and the last missing blocks were stored
without a claim.

**Fix.** Growth is measured on a lower bound, the entries in the map's pages (`Store::get_min_used_blocks`). It lags, so a reservation lasts a little longer.
6,000 `--reserve` seeds pass.

**Test.** `DeferralTest.OverwritesNeverRaiseTheLowerBoundOfUsedBlocks`.
