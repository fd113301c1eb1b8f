# A failed or terminated import left its volume

**Found by** an independent tester of the tools (a model).

**How it showed.** The incomplete volume stayed after a creation that timed out, and after SIGTERM or SIGHUP.

**Cause.** Its name came from the reply to the creation, so there was none after a timeout. Only SIGINT was handled.

**Fix.** The command chooses the request id, from which the name follows. The three signals end qemu-img and let the
cleanup run.
At first any second signal ended the command at once. A tester saw partial exports remain under `timeout`, which
sends SIGTERM twice, so now only a second SIGINT does.

**Tests.** `test_failed_import_deletes_incomplete_volume` and `test_terminated_import_deletes_incomplete_volume`.
