# The first seconds of a drill on one machine were slow

**Symptom.** With 900 servers, the first 15 s of the load had a p99 of 36 to 214 ms, against 6 ms later. The baseline included them.

**Cause, as far as it is known.** A store on tmpfs is created sparse, and the prefill touches only part of it. The load then made the kernel allocate 120 to
540 MiB of tmpfs pages a second. In a virtual machine whose host has not backed those pages yet, each is a fault in the host too. So only the first run on a fresh
machine was cold:

| 0.2.1, 25,000 requests/s | p99 in seconds 3 to 7 | Later | New pages in those seconds |
|---|---|---|---|
| First run on a machine | 19 to 25 ms | 12 to 17 ms | About 400 MiB/s, and 130 later |
| Second and third | 7 to 11 ms | 7 to 10 ms | The same |
| First run on a machine with a busy host | 2.7 to 7.4 s | 17 to 40 ms | Not counted. The copy into tmpfs had 4.9% of the profile, and under 0.5% in the next five runs |

The first second or two are about twice as slow in every run. That was not traced.

**Wrong guesses.** New connections: none was opened during the load. Checkpoints after the prefill: the servers' CPU time is flat.

**Fix.** The drill touches every page of its stores before it starts. Its effect on a fresh machine with 900 servers has not been measured. Stores on disks were always written in full when they were created. The
[judge](../../docs/drills.md#checks) also gives no pass against a baseline that is not steady.
