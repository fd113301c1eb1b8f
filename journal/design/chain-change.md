# One etcd write and two flushes per chain change

## Problem

A cut of 30% of the servers and its healing need up to 128,000 chain changes. In the initial design
each one wrote to etcd twice (propose, activate) and flushed three times on every member (seal,
prepare, activate).

## What was removed, and why it is safe

**The proposal is not committed.** It was committed only so that no epoch number is used twice. An
epoch is now `term x 1,000,000 + counter`, and the term is committed once per leadership. A new
leader cannot resume its predecessor's proposal, which was one of the known ways to lose a write,
because it cannot even name it. The cost: a replica created by an abandoned proposal is unknown to
the committed state, and is found only through the server's inventory.

**The seal is not persisted.** A restarted process serves nothing anyway (I4). What remained was a
replay: a server restarts on an old disk, and receives duplicates of Seal, Prepare and Activate for
an epoch that has already run. It would then pass as an unrestarted witness with a short log. So
every command names the incarnation of its target, and a proposal dies with any of its servers.

## What was considered and kept

**Shortest log wins, with no transfer of records.** Every acknowledged write is on every member, so
the shortest log of an unrestarted witness is enough, and gateways resend the rest. It fails with a
temporary member: the survivor's uncommitted records may or may not have been acknowledged, so they
must be kept, and once kept they are readable and must be on two servers. With two restarted
witnesses the shorter one may be an old disk. The transfer stays, and the longest log wins.

**Transferring the records through the normal write path after activation.** Less code, but a
failure in between leaves the new member as the only unrestarted witness, without records that were
acknowledged. They must be stored before the activation.

## A simplification

Every member of the new epoch must report its seal before Prepare. The base index is then at or
above every member's commit index, and the case of storing a record below one's own commit index,
which the initial design had to handle, cannot occur.
