# Two gateways with one id displaced each other

**Found by** code review.

**How it showed.** With a second process of a gateway, as on a cloned host, each new connection closed the other
process's connections, without end.

**Cause.** A node takes any other incarnation of a peer for its restart.

**Fix.** A new incarnation still supersedes the old one at once. If the superseded one returns, both run, and the node
keeps the older for as long as that has a connection, and logs the refusal. The incarnation now begins with the start
time, so that all nodes choose the same process. Ending the duplicate was rejected: its supervisor would start it again,
and every start displaces the running gateway once.

A duplicate storage server is not refused, because the leader must hear both to report them, and its chains leave it.

**Tests.** `test_duplicate_gateway.py`, and `NewerDuplicateOfAGatewayIsRefusedUntilTheOlderOneExits`.

## Two storage servers

The guarantees listed a stall of their chains as a limit. Measured with a write and a read every 10 ms for 20 s from the duplicate's start, on three and on four servers, with a blank and
with a copied disk, no pair took over 0.2 s. The chain left the server as after a crash, and `status` named the cause. Keeping the older process would save a copy, but the leader
could then not report the duplicate, so nothing was changed.
