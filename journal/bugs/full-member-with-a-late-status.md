# The last step of a move recorded a full member as partial

**Found by** the simulator. `StarvationTest.NoServerLeavesAChain` counted a dropped server without any verdict, which [starved-hosts](../design/starved-hosts.md) had left untraced.

**How it showed.** A move for load relief dropped the old replica, and for 100 ms the record had only two full members. The third was the head, on a starved host.

**Cause.** The other members had reported the head's decision, and the leader adopted it before the head's own status arrived. It then replaced the
decision's `is_full` by what it derived from the status of the previous epoch.

**Fix.** A status that a running process sent before it prepared the epoch does not change the record. That of a restarted process still does.

**Option.** Waiting longer for the statuses would delay the adoption when a member has died, and any timeout can be exceeded.

**Not fixed.** The scheduler, and so `catena status`, still counts two copies until the status arrives.

**Test.** `VolumeControllerTest.MemberWhoseStatusIsLateStaysFullUnlessItHasRestarted`.
