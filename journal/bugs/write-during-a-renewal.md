# An older client overwrote a write that arrived during its renewal

**Found by** the simulator, in seed 10370211 at `16016e1`. The rule behind it is older.

**How it showed.** After a gateway restart, an anonymous client without a cookie base reconnected, happened to read exactly sector 0 first, and wrote.
A newer client that had not written yet got an acknowledgement for its first write. The older client's next writes then succeeded.

**Cause.** Such a connection [may be a new machine](anonymous-successor.md), so its first write asks for the highest generation unless its session is
fenced. That is safe only if the write follows at once: whichever client writes first then fences the other. But the renewal and the write are a round
trip apart, and the other client's write came in between.

**Fix.** The head appends a fence record directly after such a renewal. It recognizes one by `kIfUnfenced` with `keeps_fence`, which a renewal at
connection time never has. The record is the one that restores a fence, so 0.2.0 applies it too.

**A regression,** found by an independent tester of the clients (a model): the renewal of a killed machine could arrive after its successor's session,
and its fence record then refused the successor's writes. Such a renewal now also moves the later clients of its own gateway above itself, as it
did those of other gateways, if the head knows when they connected. The test is `RenewalFencesNoClientThatConnectedLater`.

**What remains.** The newer client gets `EPERM` if it loses that race, which is a known issue. Ranking the client by its connection time alone would
not help, because it may have reconnected after the other one. [interrupted-open.md](interrupted-open.md) joins the renewal and the fence in one record.

**Test.** `ClientOverwritesNoWriteThatArrivesDuringItsRenewal` in `sim/cluster/resumed_session_test.cc`.
