# A volume at the reserve tried one temporary member after another

**Found by** an independent tester of recovery (a model).

**How it showed.** Four of twelve servers stopped in a zone that was 84% full. Once temporary members had filled the others to the reserve,
twelve stalled volumes made 681 chain changes in 30 s. Each was an etcd commit, and 72 replicas became 156.

**Cause.** A temporary member that was out of space was avoided for 3 s, and the leader replaced it by any server with one byte above the
reserve. Such a server nearly always exists, because the last write that did not fit leaves up to 63 blocks. The leader knew neither the size of
the waiting write, nor the credit and reservations that already claimed those bytes. A member also called itself out of space whenever it could
not grant the head's whole window, even if the write fitted.

## Options

| Option | Verdict |
|---|---|
| Back off exponentially | The changes still never end, each leaves a replica, and a volume that could continue elsewhere waits |
| Remember each server that has refused | It needs a rule for forgetting, and still tries every server once |
| Require 1% above the reserve | A write that fits would wait, and on a large server 1% is 20 GB |
| Replace a member only on evidence that the write fits elsewhere | Chosen |

**Fix.** A member is out of space only if it cannot grant the waiting write, and reports that write's size. The full member reports its uncommitted
blocks, which a new member must store first. Each heartbeat carries what the server's ledger has promised. The planner takes only a server whose
remainder covers both. A retained replica likewise rejoins only beside what is promised, or it would be dropped and rejoin in turn.

A change can still be futile, when several volumes see the same free blocks in one heartbeat. One of them then uses those blocks, so that ends.

## Result

`StalledVolumesKeepTheirChainsInAMassCut` cuts off 18 of 40 simulated servers that are 90% full, under 160 writing volumes.

| | Changes after 20 s | After 90 s | Retained replicas |
|---|---|---|---|
| Only the stricter meaning of "out of space" | 1,044 | 4,452 | 537 |
| With the evidence | 187 | 187 | 242 |

`catena_sim --reserve` found a stalled volume with over six changes in 30 s in 22 of 300 seeds before, and in none of 500 after.

**Why the simulator missed it.** Its full disks had at most six servers and three volumes, and no check counted chain changes.

**Tests.** That one, `test_stalled_volumes_keep_their_chains.py`, and the mutation `temporary_member_without_space_for_the_write`.
