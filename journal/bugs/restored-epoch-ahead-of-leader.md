# A restarted gateway called a healthy volume deleted

**Found by** the simulator.

**How it showed.** A gateway had saved an epoch that the members had decided and the leader had not adopted. After its restart, a new client of
that volume was told that it did not exist.

**Cause.** A restored volume counted as known only after a record of at least the saved epoch, and a lookup took an unknown one for deleted.

**Fix.** Any record ends that state. One of an earlier epoch supplies the spec, and the saved chain stays.

**Cost.** None.

**Test.** `ClientSessionTest.NewClientFindsARestoredVolumeWhoseEpochTheLeaderLacks`.
