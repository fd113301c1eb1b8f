# `volume attach` left an evicted session fenced

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** The command succeeded, and the gateway's only machine still got EPERM.

**Cause.** The attachment selects from the table of 16 sessions.

**Fix.** If it found no session and nothing has changed since, the gateway's newest client gets a new generation when
it returns. If the head has changed by then, the command must be repeated.

**Open.** An independent tester of the clients (a model) showed that any session that opens before that return uses up the attachment.
Keeping it for longer would also give it to an older client of the gateway, once the selected one has left. A second command repairs it.

**Test.** `tests/system/ownership/test_forgotten_sessions.py`.
