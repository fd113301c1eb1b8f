# An outdated process wrote through another gateway of its host

**Found by** code review.

**How it showed.** A process read through one gateway, another client wrote and left, and the process overwrote that through a second gateway.

**Cause.** Each gateway had only its own records, so the process was a new client at the second.

**Fix.** Each gateway lists the processes that have accessed a volume in its directory in /dev/shm. At a first access it looks the process up in the
others' lists, which also works while those gateways are down. The new client takes the earliest first access, unless the process itself wrote last.

Spin found a hole in the first rule. A client can be outdated by its order alone, as after an attach, and its first access is then recent. The reply
to `ACCESS` now has the lowest number that is not outdated. Reading the audit showed another: a process that reads through one gateway and writes through another
in several connections would have been outdated by its own ended client. The last writer's process id identifies that one.

**Options.** The chain's table is bounded, and cannot list every process. Reading the other gateways' whole files would cost each first access time for
every volume of the host. An empty file for each record needs one failed `open` for each other gateway, and no page of memory.

**Cost.** An inode and a directory for each volume in use, and a few system calls for each client. Gateways that run as different users or do not share /dev/shm
do not see each other. The entry of a client that disconnected is removed before its connection closes; a process that does not wait for that can still be refused.

**Tests.** `test_second_gateway_of_host.py`, and the mistake `SECOND_GATEWAY_RENEWS_PROCESS` of `ownership.pml`.

This rule had two holes and a regression, and was [replaced](one-client-for-each-host.md).
