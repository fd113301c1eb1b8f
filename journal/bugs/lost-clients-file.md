# The loss of the file of clients stopped the running machines

**Found by** code review. It had been accepted in [the design](../design/ownership-in-the-gateway.md#whether-the-file-of-clients-is-complete).

**How it showed.** After the file was deleted, damaged or restored, each running owner was outdated by its own writes, and got EPERM.

**Cause.** The file was the only record of which process is which client. Its [marker](restored-clients-file.md) showed a loss, and could not repair it.

**Fix.** A whole copy in /dev/shm replaces the marker. It has the lifetime of the processes that it describes. It is written after the file and before
anything rests on an entry, so an intact copy is complete, and a file that is older has been restored.

Three cases needed care:

- A crash between the two writes leaves the copy one entry behind, and the next gateway relies on that entry. It therefore rewrites the copy as it starts.
- An earlier release writes the file and no copy. Its file never yields to the copy.
- The marker was named by the directory alone. A new cluster in that directory would have loaded the old one's chains and credentials, so the name has the cluster and the node.

**Cost.** The file's size in memory, and one more append for each batch. New clients wait while /dev/shm is full. The tenants' keys are now there too, readable only by the gateway's user.
If the copy is lost with the file, the machines need a handover, as before.

**Tests.** `test_owner_writes_after_the_loss_of_the_file`, whose four cases failed before, and the three tests of the copy in `client_file_test.cc`.
The tests of a gateway that has forgotten its clients now remove the copy too.

**A regression,** found by an independent tester of the fixes (a model): with a full /dev/shm the gateway could not rewrite the copy, and did not start, so
every running machine stalled. It now starts. It removes the outdated copy, which would otherwise pass for a complete one after a loss of the file. The next
successful write restores the copy. A /dev/shm without a free inode still prevents a start that needs a new directory or index entry there.
The tests are `test_gateway_restarts_with_full_shared_memory.py` and `OutdatedCopyThatCannotBeRewrittenDoesNotReplaceTheFile`.
