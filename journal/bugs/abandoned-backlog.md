# An abandoned write replaced an acknowledged one

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** TCP held over 16 MiB of an abandoned connection, and its last write landed after one of the next
connection.

**Cause.** The gateway assumed how much a socket can hold.

**Fix.** It asks the kernel for the unread bytes of its own socket and the unsent ones of the peer's, and a first
write waits for that position. The 16 MiB remain as a margin for a local proxy. An anonymous connection needs no wait,
because it has its own session.

**Cost.** One query of each sibling for a new connection.

**Test.** `tests/system/ownership/test_abandoned_tcp_backlog.py`.
