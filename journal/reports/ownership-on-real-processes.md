# An attempt to break ownership on real processes

A tester (a model) who wrote none of the ownership code worked against it for 85 minutes, starting with its first binary. The
machine had 32 cores and a load of 60 to 160. The tester read the code, but ran only the `catena` program and its clients.

## What was tried

| Method | Extent |
|---|---|
| Scripted cases, now in `tests/system/ownership` | About 300, with `qemu-io`, libnbd, `nbdcopy`, `qemu-img`, fio, Linux guests and libvirt. They cover kills, pauses, partitions, restarts of gateways and heads, lost `clients` files, forks, proxies, config outages, rollbacks, reused names and the upgrade |
| Random overlapping faults of servers, gateways, links and the config service | 9 runs with about 3,000 faults and 68,000 batches of writes. The last two followed the fixes 1 to 9, and one of them had gateway faults of 28 to 36 s |
| The same while nodes of 0.2.1 were upgraded in random order | 10 runs with about 900 faults. Six ran to their end, and in four the tester's old command could not delete reused names |
| The audit's ownership scenarios | Each once |
| By hand | Post-copy, a cancelled migration, a source that is never quit, hot-unplug after a gateway restart, qcow2 tools, fio in a PID namespace |

In the random runs each client process cached its whole disk and incremented a counter on it. The checks were that no two acknowledged
writes had one counter, that no write succeeded after a read had contradicted the cache, that a new client read every acknowledged write,
and that a volume with a single machine never refused a write through migrations and restarts. On 0.2.1 they fail 69 times in 10 s without
any fault. On the new code they found nothing. One run stalled on a chain of two whose one member was wiped while the other restarted, which
was a documented wait. Two ended after one round, because `status --json` of that binary aborted on a field's type.

## Findings

| | Finding | Found by | Result |
|---|---|---|---|
| 1 | Every owner was "an unidentified client": the pid was never set | Script | Fixed |
| 2 | A machine of a deleted volume read the next volume of that name, after a lost `clients` file and a rebuild. The empty store looked like an unused zone | Ported test | Fixed |
| 3 | `volume delete` deleted a volume that a running machine had only read, while its gateway was down | Ported test | Fixed while the leader stays |
| 4 | A gateway's first refusal lacked the owner's host | Script | Fixed |
| 5 | After the upgrade, an idle owner had no pid | Script | Fixed |
| 6 | `status` did not name a held write | Reading | Fixed |
| 7 | 32 of 100 first connections after `dev up` were refused the plain name, if the process was older than the cluster | One failure among 750 tests, then a loop | Fixed |
| 8 | The OpenAPI schema of the owner was invalid | Existing test | Fixed |
| 9 | An outdated daemon that had inherited its connection wrote after a gateway restart | Reading | Fixed |
| 10 | An idle migration target wrote after a third client that had connected before it | Reading | Fixed if the volume has an owner when the target starts |
| 11 | A `clients` file that is restored from an older copy revives outdated machines | Reading | An assumption in the guarantees |

The three outdated writes came from reading the code for clients that the rules misidentify, not from faults. The random clients were
all plain processes, so more hours of them would have found none of the three. Finding 7 was nearly dismissed as load: other tests run
enough commands before their first connection to hide it.

## Measurements

| Case | Result |
|---|---|
| `virsh migrate --live` of a guest that writes and verifies ext4 files, with `CATENA_MIGRATION_COUNT=20` | 20 of 20 each with a `<disk>` element, with QEMU arguments, and with both gateways killed before each migration |
| From the kill of a `qemu-io` owner to its successor's first write, on either gateway | 6 to 19 ms in 19 of 20, and 610 ms once |
| From the partition of the owner's host to the first read and write elsewhere | 2.1 s and 30.1 s, in 3 of 3 |

libvirt rounds a guest's memory to whole MiB, at which QEMU 7.2's emulator [corrupts migrating guests](../bugs/corrupt-migrated-guest.md). The test
therefore replaces the memory backend on QEMU's command line.

## Not tried

A kernel initiator, QEMU other than 7.2, separate machines, and random faults that lose acknowledged writes. Only scripted cases cover rollbacks.
