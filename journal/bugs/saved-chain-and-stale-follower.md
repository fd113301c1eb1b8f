# A stale follower replaced a gateway's saved chain

**Found by** an independent tester of the fixes (a model).

**How it showed.** A gateway restarted beside a config replica that had been cut off while the volume moved. Its VM
stalled on a healthy chain.

**Cause.** The first record after a restart replaced the saved one without a comparison of their epochs.

**Fix.** A record of a lower epoch is ignored then too.

**Tests.** `test_saved_chain.py`.
