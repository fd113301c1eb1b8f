# A damaged replica's size blocked its own replacement

**Found by** `UnreadablePageDrainTest.DrainReplacesAReplicaWhosePagesStayUnrepaired`, when another change shifted its random numbers. It failed with 2 of 30 seeds.

**Cause.** The scheduler took the largest size among the full replicas for the volume's. One with unreadable map pages still counts blocks that were
trimmed since: 7,540,736 bytes against 7,454,720. The new copy then seemed to leave less than 8% free, and never started.

**Fix.** The size is that of the undamaged replicas, if there is one. The test passes with 60 of 60 seeds.
