# A volume waits for the operator after an exclusion whose survivors had blank disks

**Open.** **Found by** the simulator: seed 61134126 on commit `7c1e1691`, and on `f81a96cb`. No data is lost.

**How it showed.** All three members were back on their original, fresh disks. The volume still waited for `volume confirm --accept-loss`: "the chain may have continued on servers that have not reported".

**Likely cause.** After a power loss, two members started first, on blank disks. An exclusion named them as its participants, and both restarted before its closure.
Neither then had a fresh disk, so the [successor](../../docs/exclusions.md#open-successors) was not proven unserved, and `find_freshness_limit` keeps that verdict.
Servers without the replica cannot have run it. This is read from the trace and the code; the record's `freshness_limit` was not inspected.

**Tried.** A scripted test with two blank survivors that restart at the first notice resumed by itself, so it lacks a part of the trigger. No fix was tried.

**Test.** None.
