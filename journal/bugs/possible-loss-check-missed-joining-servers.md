# The simulator took a true possible loss for a false one

**Found by** the simulator: seed 41010711 on commit `f81a96cb`. The check was wrong, and the product is unchanged.

**How it showed.** "volume=1 reports a possible loss on storage-6, whose replica was not given up".

**Cause.** The head held an uncommitted write, and storage-6 copied it in a change that was never activated. The head then lost its disk, and the other member and both gateways restarted.
The volume continued without that write. As in [the case of a skipped member](skipped-replica-with-uncommitted-write.md), nothing proves that it was unacknowledged,
and storage-6 has the only copy. The product rightly reports and preserves that replica. The check accepted only the erased server itself.

**Fix.** The check also accepts a replica whose last Prepare was never activated, if the source of that Prepare has been given up since. The seed then passes with the same product.

**Test.** `RollbackTest.JoiningServerWithTheUncommittedWriteOfALostHeadIsReported`. The joining server must stay off until the rollback: in a first draft it returned with the others, and no loss was reported.
