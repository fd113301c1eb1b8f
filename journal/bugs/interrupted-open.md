# A chain change between two session records let an older client overwrite a newer one

**Found by** code review, and shown in the simulator. It was not run on real processes, where the head must fail between two records that it sends together.

**How it showed.** The head failed after the first of the records that open one session. A renewed client then wrote after a newer client's
acknowledged write. The test for that found a second case, which needs no anonymous client: a session that had arrived late outranked the newer ones, or
two of those swapped their order.

**Cause.** One decision is several records: the open, a move of each newer session above it, and for a [renewal](write-during-a-renewal.md) a fence.
A chain change can keep any prefix. The open came first, and it alone both gives the highest generation and answers the gateway.

**Fix.** Every prefix is now safe.

1. For a renewal, one record gives the client its generation and fences everything below. It is the record that restores a fence.
2. Records without an effect raise the version, so that no generation exceeds it.
3. The newer sessions move, the newest first.
4. The open comes last, so the gateway repeats its request after any shorter prefix.

Version 0.2.0 applies all of these records alike. The order is safe once the head runs this version.

| Option | Outcome |
|---|---|
| Decide again when the gateway repeats the open | Rejected: the tail may have answered it already, and a restarted gateway does not repeat it. |
| One new kind of record for the whole decision | Rejected: 0.2.0 could not apply it. |

**Cost.** One more record for each session that moves. If a renewal is cut short after its first record, a client that has connected
since the reconnect and has not written stays fenced until `volume attach`.

**Test.** `sim/cluster/interrupted_open_test.cc`.
