# A change that takes a name

A retried or delayed `volume delete` applied to whichever volume had the name by then, and could destroy a newer
one. So did `update`, `confirm` and `salvage`. A late `credential create` gave the old owner's key to the next tenant
of that name, a late `server remove --force` removed a readmitted server, and a late `create` brought a deleted
volume back. Only `attach` was protected, by the volume's id.

| Option | Outcome |
|---|---|
| An id in each request, as in `attach` | Rejected: a field and a lookup per command, 100,000 ids for `delete --count`, and nothing for a creation. |
| Remember the ids of applied requests | Rejected: it stops a duplicate, but not a first attempt that arrives late. |
| Fail if anything was committed since the client's read | Rejected: chain changes commit all the time. |
| One revision per request, compared with each object's creation | Chosen. It replaced the id in `attach`. |

`AdminClient` reads the revision before the first attempt, so every command has it without code of its own.
That costs one more round trip per change. The header stays optional, because clients of version 0.1.0's API lack it;
their attempts are pinned on arrival. The simulator replays all requests of a deleted volume once its name is reused.

Two late changes of one object can still be applied in either order, as can any two concurrent requests.

## The records of deleted names stay

There is one per distinct name, of about 70 bytes. No bound that we found is safe.

| Option | Why not |
|---|---|
| Expire by age or count | A VM definition with the plain name can be booted years later, and would open the next tenant's volume. |
| Merge old records into a fixed number of hash buckets | Once the buckets fill, every new name counts as another tenant's, and plain names stop working. |
