# An owner that never finished ending held every new reader

**Found by** independent testers (models), on real processes.

**How it showed.** The first read on any host hung while the owner was paused in its disconnect, while its gateway's disk was full
after a resize, or after it was killed with a write that waited for space.

**Cause.** The answer ENDING restarted the head's timeouts. The gateway sent no release while a record was unsaved or a write
unanswered, and a reconnect waited to save a size that the chain confirms anyway.

**Fix.** ENDING holds an access for at most 10 s without a write, and does not count against the expiry. A release waits for no
record, and the refused writes of a client that has left are dropped. A reconnect waits only for the fields that bind the client.

**Cost.** The unanswered writes of a client that disconnects are voided if they make no progress for 10 s while another client
waits.

**Tests.** `test_disconnecting_owner_blocks_readers.py`, `test_full_gateway_disk_blocks_resized_volume.py`,
`test_waiting_write_of_killed_client_blocks_reads.py`, `OwnershipTest.EndingOwnerThatDoesNotWriteHoldsAnAccessOnlyForItsTimeout`,
`ClientTableTest.ReleaseDoesNotWaitForTheSaveOfARecord`.
