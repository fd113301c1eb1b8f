# An attachment that was updated to another host leaked its export

**Found by** an independent tester of the connectors (a model), from the code, and then shown with real Cinder services.

**How it showed.** After the detach, the former host still had its export, so the volume could not be deleted.

**Cause.** Cinder overwrites an attachment's connector without terminating the old one.

**Fix.** The driver notes the former hosts in the new connector, and the detach ends their exports, unless another attachment has that host.

**Also.** A detach deleted the export of an upload from the same host. It now keeps `cinder-HASH` while the status is that of a copy.

**Options.** Deleting the old export at the update is unsafe: the driver cannot tell an update from the second connection of a migration with Nova's former calls.

**Cost.** The former host's export lasts until the detach. It can write until the new host first does.

**Tests.** `test_attachment_moved_to_another_host.py`, `test_upload_continues_after_a_detach_on_its_host`.
