# Messages that outgrew their limit

**Found by** code review, after [long export names](oversized-lookup.md) had aborted nodes.

**How it showed.** Not on a running cluster. A message above the limit is dropped and then built again, so its sender
never makes progress.

| Message | Count | Largest entry | Total |
|---|---|---|---|
| Registration, reports, commands | 8,192 replicas | About 3 KiB with 64 gaps, damage and 16 holders | 24 MiB |
| A gateway's stall and activity reports | 16,384 volumes | About 1 KiB | 16 MiB |
| Update to a gateway | 1,024 records, 4,096 listed names, 4 MiB of credentials | | 7 MiB |

**Cause.** The limit of 8 MiB allowed for 1 KiB per replica, which holds only with few holders and gaps.

**Fix.** The limit is 64 MiB. Only an authenticated node can make another allocate that. Paging would have needed a new
protocol for registrations, which must be atomic. A zone of 60,000 volumes on 900 servers stays below 8 MiB, and so works
with nodes of 0.2.0. One credential for each of 8,000 tenants takes 2.6 MiB with the longest names.

The review found no other fatal check that a request can reach: reads, writes and block requests are validated before
they reach the store, and the admin API bounds its bodies, names and counts.

**Tests.** `message_size_test.cc`. `test_admin_input.py` sends extreme values in every field of the admin API.
