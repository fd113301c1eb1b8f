# A TLS reader made the next machine of its host start fenced

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** With no fault, the only writer got EPERM, and `volume attach` selected the reader.

**Cause.** A new connection inherited the fence of any connected session of its identity, and a session that started
fenced ranked lowest for an attachment.

**Fix.** Only a session that has sent a write passes on its fence. An attachment selects a session that started fenced
if it was opened last.

**Cost.** An anonymous client's first write waits for one more write of the `clients` file.

**Test.** `tests/system/ownership/test_tls_reader_fences_new_vm.py`.
