# After a gateway restart, an older anonymous client overwrote the later one

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** A new machine connected before the idle one had reconnected. The idle one then wrote last and
fenced it. A gateway in a PID namespace did the same to clients of its Unix socket.

**Cause.** The new machine resumed the old session, so the old one got a new session. `SO_PEERCRED` gives no id for a
process in an outer namespace.

**Fix.** Once a resumed session has written, a further connection of its identity starts fenced. A hidden process is
named by the inode of its pidfd.

**Cost.** If that further connection really is a new machine, it needs `volume attach`.

**What remains.** A pidfd does not reveal a parent, so forked jobs of fio fence each other there. After a second
restart the two machines share one session, and the first to return gets it: the gateway sees the same as for one
machine that reconnects twice.

Applying the rule after `volume resize --reconnect` too broke a libvirt migration within one host, which sends the
gateway the same sequence. That case keeps the earlier behavior.

**The check of the fix.** An independent tester (a model) found that this rule and the one of [proxy-close.md](proxy-
close.md) fenced real migration targets. A first request that reads exactly sector 0 now marks a new QEMU. That is a
heuristic: a returning client that starts so escapes these two rules. A reader that had started fenced also passed its
fence to the writer, so its session now ends with its connection. `test_anonymous_migration.py` covers both.
[cookie-base.md](cookie-base.md) replaces the heuristic and the exception for a resize.

**Test.** `tests/system/ownership/test_gateway_in_pid_namespace.py`.
