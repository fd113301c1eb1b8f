# `volume attach` selected a remote client that no longer existed

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** A backup over TLS was interrupted. From then on the command fenced the gateway's only machine.

**Cause.** The session of a lost anonymous connection stays open for good, and the head selects the newest open one.

**Fix.** The gateway closes a lost reader's session in the chain while an older, unfenced client is connected. If that
client is fenced, it opens its session again with generation 0, which the head selects, until a newer one returns. A lost
client may only be idle, so this waits until it has had one `volume attach`.

**What failed.** The first fix closed the lost session in every case. An independent tester (a model) then deleted a
running machine's volume without `--force`, and found that a hidden writer counted as a reader. Acting on the command as soon as the
gateway heard of it could overtake the head, so that the first command selected the fenced client. So it did
after a command that had named another gateway, which no longer counts.

**A regression of this fix.** A lost client that had not written was at first passed over at once. An independent tester (a model)
showed that an idle new machine looks the same after a gateway restart, so the command unfenced an older one. That exception is
removed. The cost is a second command after a lost backup, if the machine is fenced.

An independent tester of the clients (a model) then made two earlier commands count as that one. One preceded another client's
write, which now cancels it. The other had reached neither the gateway nor its file before a restart, so a restored session now counts
only the commands after the first record that the new process receives.

**What remains.** A gateway restart between the two commands needs a third. A lost client keeps its volume attached until another one writes, because it may still be running.

**Test.** The tests with `attach` in their names in `tests/system/ownership/test_cookie_base.py`.
