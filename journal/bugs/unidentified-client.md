# A lack of file descriptors lifted a fence

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** A fenced machine reconnected while the gateway had one free descriptor, and became the writer.

**Cause.** Any failure to read `/proc` made the client anonymous, and so a new one.

**Fix.** Only a process that is absent or hidden is anonymous. After any other error the gateway closes the
connection.

**Cost.** A client that does not reconnect fails instead.

**Test.** `tests/system/ownership/test_descriptor_exhaustion_unfences_vm.py`.
