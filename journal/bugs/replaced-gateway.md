# A gateway with a new id at the same address unfenced a client

**Found by** code review, and shown on real processes.

**How it showed.** A fenced remote TLS client reconnected to the gateway that had replaced its own, and wrote as the newest.

**Cause.** The new gateway has no record of the client, and the chain knew its session only under the old gateway's id.

**Fix.** A client's id includes its start id, so it means the same machine on any gateway. A new session with such an id takes over a
fenced one of another gateway. It takes over no unfenced one, which the old gateway may still be using.

**Open.** Without a start id, an equal client id is also a host that starts its machine through another gateway, or one process that
uses two. Both must write. A session that was closed or evicted has left the table, as after the loss of a `clients` file.

**Test.** `test_vm_stays_fenced_on_a_gateway_that_replaces_its_own` in `tests/system/ownership/test_start_ids.py`.
