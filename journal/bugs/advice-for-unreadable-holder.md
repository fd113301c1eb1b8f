# `volume explain` advised removing the last holder of a block

**Found by** an independent tester (a model), by reading the code.

**How it showed.** Reads waited for a former copy on a running server with read errors. The advice was to start that server or to remove it.

**Cause.** One message covered both an unreachable and an unreadable holder.

**Fix.** For a running server it names the read errors, and says that a removal or a new disk gives up the blocks.

**Test.** `RepairTest.DrainsDuringReadErrorsKeepTheUnreadableReplicas`.
