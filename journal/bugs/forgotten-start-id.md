# After 4,096 killed remote clients, the oldest returned as the newest

**Found by** an independent tester of the start ids (a model), on real processes.

**How it showed.** A fenced QEMU 10 reconnected after 4,200 others of its volume and credential had been killed, and overwrote the live machine.

**Cause.** The list of retired clients dropped its oldest entry, and an unknown start id counts as a new client.

**Fix.** A full list is replaced by the highest start id of its clients. A client without a session starts fenced unless its id is higher. That is safe for
any ids. `qemu-args` puts the Unix time in the upper half of an id, so that new machines still write.

| Option | Outcome |
|---|---|
| Never forget | Rejected: the file is rewritten at each connection, so one tenant could slow a gateway without a bound. |
| Fence every unknown id once the list has overflowed | Rejected: one crash loop would make every later start need `volume attach`. |
| A Bloom filter | Rejected: it ends in the same state, at random. |

**A regression,** found by an independent tester of the change (a model): the only writer was fenced when its address changed, because the rule
also applied to a start id that still had a session. Such a client again inherits that session's fence.

**Cost.** After an overflow, arguments that were printed before it start fenced, also for a migration of QEMU up to 8.0. If a killed client had an id from
the future, because of a wrong clock or another generator, newly printed ones do too, until the credential is replaced.

**Open.** Cookie bases have no order, so without start ids a bounded list must either forget a client or refuse all new ones for good. New
ones are refused until `volume attach`. Once the selected client has quit, a forgotten one writes again.

**Test.** `sim/cluster/retired_client_test.cc`, and `test_start_id_begins_with_the_unix_time`.
