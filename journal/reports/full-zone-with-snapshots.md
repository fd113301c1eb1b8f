# The full zone with tenants, snapshots and three faults

## The questions

These were written before the runs. One machine cannot answer them: its 900 servers share 32 cores and use neither disks nor TLS, and killing a process keeps the page cache.
No earlier run of the full zone had tenants, snapshots, clones or an `fsck`, and none has used this code.

1. Do the five promises hold with 900 servers, 60,000 volumes and 8,000 tenants, through a 90 s cut of 30%, a power loss of 400 servers and the loss of a rack, one after another?
2. Do snapshots and clones that are created and deleted during those faults keep their content, and leave no space behind?
3. What is the write p99 through the cut and its heal, beside a bare relay, at a rate at which the machines keep up? What does the heal wait for?

A zone of 17 machines first checks the scripts, because the full one has 884 cores.
