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

## Result

`StalledVolumesKeepTheirChainsInAMassCut` cuts off 18 of 40 simulated servers that are 90% full, under 160 writing volumes.

| | Changes after 20 s | After 90 s | Retained replicas |
|---|---|---|---|
| Only the stricter meaning of "out of space" | 1,044 | 4,452 | 537 |
| With the evidence | 187 | 187 | 242 |

`catena_sim --reserve` found a stalled volume with over six changes in 30 s in 22 of 300 seeds before, and in none of 500 after.

## Volumes that compete for the last blocks

We had argued that a change on evidence always consumes space, and must therefore end. That was wrong. The first check watched only stalled
volumes while no other guest wrote. When the guests kept overwriting, 3 of 200 seeds had a working volume with 8 or 9 changes in 30 s: an
overwrite on a temporary member that already has the block consumes nothing, so the same free blocks served one volume after another.

| Change | Seeds with over six changes of one volume in 30 s |
|---|---|
| None | 3 of 200 |
| Near the reserve, a member's credit is an eighth of what is left or the waiting write, instead of at least 64 blocks | 2 of 400, one with 16 changes |
| Also, a member whose write would fit once the others return their credit waits 2 s for that before it asks to be replaced | 0 of 600 |

**Cost.** Within 2 MiB of the reserve, a temporary member pipelines less. A write that lacks only other volumes' credit can wait 2 s, where a
chain change took 0.2 s.

**Why the simulator missed it.** Its full disks had at most six servers and three volumes, and no check counted chain changes.

**Tests.** That one, `test_stalled_volumes_keep_their_chains.py`, and the mutation `temporary_member_without_space_for_the_write`.
