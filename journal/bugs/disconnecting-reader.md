# A stopped reader blocked every later client of its volume

**Found by** an independent tester of availability (a model), on real processes.

**How it showed.** It had sent `NBD_CMD_DISC` and read no replies. Later connections got no answers.

**Cause.** A connection started only when no earlier one was disconnecting.

**Fix.** It waits only for a writer or a connection of its own client, and not for one that is blocked by unread
replies.

**Test.** `tests/system/availability/test_disconnecting_reader_blocks_vm.py`.
