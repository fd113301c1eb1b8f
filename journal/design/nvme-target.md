# The NVMe/TCP target

## Problem

Nova cannot attach NBD, and the kernel's NBD device dies with a gateway restart. NVMe/TCP is the one protocol that Nova, os-brick and a stock
kernel all have and that a gateway can serve from user space. It must keep every promise that NBD does, from the same code.

## Where exports live

| Option | Verdict |
|---|---|
| Records of their own in etcd, sent to gateways like credentials | Needs its own subscription, its own copy on the gateway's disk for a config outage, and a rebuild would lose them, which strands every attached machine. |
| A table in `VolumeSpec` | Chosen. The spec already reaches gateways, the head and a rebuild. The subsystem NQN holds the volume's name and id, so a Connect is an ordinary lookup, and no message was added. |

The cost is that each chain change carries the table, so a volume has at most 8 exports.

The plan keyed an export by its host NQN. Hosts that were cloned from one image share that NQN, and then the detach of a migration's source would delete the
target's export. The key is a host name instead, and the NQN an optional check.

## Ownership

An export writes under a process id with bit 31 and its number. The owner table, its log records and the status reports needed no new field, and the head
can compare its owner with the spec's table.

**Deletion is enforced by the head.** An export never expires, so a dead host would own its volume for ever if only its gateway could release it. `volume attach`
was the first idea, but it outdates every connected client, including a migration's target that has not written yet. The head now releases an owner whose export is deleted, and refuses
its acquisitions. Numbers only rise, so a head with an older spec does not take a new export for a deleted one. That refusal is `READ_ONLY`: with `OUTDATED`, a cut-off gateway would repeat the handover below without end.

**The handover is made at the first write.** Cinder calls its driver before the target connects, and never again before it writes, so `volume handover` has no moment to run.

| Option | Verdict |
|---|---|
| The gateway makes the handover when the export connects | Wrong. A handover ends when anyone but the owner at its creation writes. After a migration from A to B, B may not write a quiet disk until it migrates to C, and that write ends C's handover. |
| A new rule in the head | A second safety rule, outside the Spin model. |
| The gateway makes the handover when a refusal names only earlier exports | Chosen. To the chain it is an ordinary handover, which the model allows at any time. The flag is cleared at the first acquisition, so two exports cannot alternate. |

The same step lets an export continue after its gateway has lost the file `clients`, if the last writer is that export on that gateway.

## Memory

NBD reserves a request's memory and then reads its payload. With R2T that can deadlock: a command holds memory while its data is behind another command that waits for memory.

| Option | Verdict |
|---|---|
| Small capsules, never pause the socket | 4 queues of 128 capsules of 8 KiB are 4 MiB for each controller, outside the budget. Every larger write pays a round trip. |
| One R2T at a time | Safe within a controller, but 48 controllers can still hold a tenant's pool. |
| Capsules as large as any write, and R2T data reserved when its PDU arrives | Chosen. Linux then never needs an R2T, and its stream is like NBD's. Each data PDU is a part of its own, which is also how a large request runs while other volumes block the memory. |

The queues of a controller share one account and one attachment. With an account for each queue, the limit of 256 further connections would have allowed a tenant 85 volumes per thread.

`src/front_end` holds what both servers now share: the budget, the memory of replies, parts, the check for stalled clients, failure causes and statistics.
The rule for abandoned writes stays in `Attachment`. NBD needs backlog barriers beside it because it cannot tell which connection is old. NVMe can, and drops the old controller.

## What the Linux driver requires

- CMIC and NMIC must report sharing. Otherwise there is no multipath head, and a request fails after 5 retries.
- A deallocation always carries 4,096 bytes, whatever its number of ranges.
- It closes the I/O queues before it shuts the controller down, so the admin queue outlasts them by 10 s.

## An I/O error in the kernel's log

The guest test failed once, at load 115, with an error line in `dmesg`. The assertion did not print it. The gateway had logged no failed request, and every file had its checksum.

The guess was a readahead, which Linux marks fail-fast and so does not resend. Pausing the gateway under a buffered read and then killing it gave
`I/O error, dev nvme0c0n1, sector 0 op 0x0:(READ) flags 0x4080700` at once, and the reader still got the right data. No target can prevent that line. The test now provokes it in each run, and
accepts only lines with that flag. That the first failure was this line is inferred, not seen.

## Checks

| Check | Result |
|---|---|
| Linux 6.1 in QEMU through a gateway restart, a head's loss, a 45 s stall and a handover | Passed on the first run; 105 core-seconds |
| libFuzzer with ASan and UBSan on the target, the budget and `Stream` | 260,675 inputs in 401 s, no finding |
| 90 simulated migrations, with a restart of the target's gateway, the source's or the head at 150 µs steps | No write of a target failed, and none of a source succeeded |
| The admission of the kernel's own socket, which the relay of the guest test hides | A gateway of an ordinary user inside the guest admitted it. A whole cluster inside the guest did not start within 400 s on a loaded machine, so no I/O has run on a kernel's own loopback |

The last check showed that a refusal named no parameter, so the kernel blamed byte 0 of the command. It now names the subsystem NQN.

## A second reading

Only the opening pages of the specifications were available. A reader (a model) who had not written the target compared it with `libnvme` 1.3's header, the Linux driver's
source, and the specifications as remembered. A program printed the header's 39 offsets of Identify fields and 17 status codes, and all equal ours.

| Finding | Result |
|---|---|
| Newer kernels stop reconnecting after a Connect with "do not retry", and fail the held requests. Linux 6.1, which the tests run, ignores that bit | Every refusal was traced. One is final only if a confirmed leader does not know the volume, the record lacks the export, or the parameters are wrong. A fault gives "controller busy" without the bit. The manual had described only 6.1 |
| Identify answered for any command set, a log page took an unaligned offset, and 65,536 queues were accepted as a request | Refused now |
| A host's PDU alignment other than 0 is refused; arbitration, power, temperature, error recovery, atomicity and host identifier features are missing; a termination request omits the faulty header | Left. Linux uses none of them, and the manual says so |
| The keep-alive expires 30 s later than the host's timeout | Intended. A resent write is ordered by the replacement of the controller, not by that timer |

## Speed

The target is to be at least as fast as NBD. That is not shown yet. One run of `bench/front_ends.py` on tmpfs, on a shared machine at load 37, gave these requests per second and
microseconds of the gateway's CPU time per request. The rates are mostly noise; the CPU times show no gap that would need work.

| Workload | NBD, Unix socket | NBD, TCP | NVMe/TCP |
|---|---|---|---|
| 4 KiB writes, depth 1 | 4,865; 193 | 4,851; 194 | 5,911; 160 |
| 4 KiB writes, depth 16 | 32,760; 28.9 | 21,923; 32.8 | 7,613; 29.8 |
| 4 KiB writes, depth 128 | 32,665; 13.1 | 50,007; 14.5 | 65,462; 13.9 |
| 4 KiB reads, depth 128 | 52,831; 15.5 | 45,582; 15.4 | 44,465; 16.0 |
| 1 MiB writes, depth 8 | 208; 2,812 | 367; 2,306 | 362; 2,180 |
| 1 MiB reads, depth 8 | 425; 1,643 | 461; 1,561 | 389; 1,658 |
