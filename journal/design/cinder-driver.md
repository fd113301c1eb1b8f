# The Cinder driver

## Repeating calls

Cinder repeats operations after a restart, and has no record of what an earlier attempt sent. So an idempotency key covers only the retries inside one call. Across calls:

| Operation | Why a repetition is safe |
|---|---|
| Create | `request_id` is a hash of the name. The API accepts a volume of that request, and refuses one that somebody else has created. |
| Attach | The host's export is returned if it exists. |
| Detach | The API succeeds without an export, but only once the chain has applied the earlier deletion. |
| Extend, retype | They state the final values. |

A key derived from the volume's id was rejected: it would return an earlier refusal for 5 minutes.

`PUT /v1/tenants/{name}` sets the quota, so calling it before each creation would clear an operator's quota. The driver calls it only after a creation has found no tenant.

## Cloning a volume

Catena clones snapshots, and a volume has at most 128, hidden ones included.

| Option | Verdict |
|---|---|
| A temporary snapshot for each clone | Right for an attached source. But the 129th machine that boots from a cached image would fail. |
| Flatten each clone | Copies the image each time, which the cache exists to avoid. |
| One snapshot for all clones of a detached volume | Chosen. Its name has the volume's write position, so a write outside Cinder ends the sharing. The position ignores trims and zeroes, so each attachment also deletes it. |

A revert fails while a clone reads a later snapshot. Cinder's generic revert is no fallback: it copies sparsely onto the old data if the backend reports `sparse_copy_volume`.

## Dependencies

The HTTP client is the standard library's. `requests` drops the token when it follows a redirect to another host, which the leader is. The driver follows a redirect only to an address of the cluster file.

`backend.py` imports nothing from Cinder, so its tests need no services.

## Testing with real Cinder

Installing Debian's packages would start services, so the test unpacks them into the build tree (287 MB) and installs the driver with pip. API, scheduler and volume service share one process and the
in-memory message transport. The test takes 29 s once the packages are there.

Ending the attachment of an instance asks Nova unless the request has a service role. The `noauth` middleware cannot give one. The test uses Cinder's Keystone context without the token check, and sends the role as a header.

## Tempest

Tempest 33's `tempest.api.volume` ran once, with Keystone 22 on SQLite, against four local servers. Snapshots and clones were on; Nova, Glance, backups, multi-backend and volume management were off.

| Result | Count |
|---|---|
| Passed, among them 38 in the modules for snapshots and clones | 179 |
| Failed: list filters | 7 |
| Error: `test_volume_extend` creates its volume from an image | 1 |
| Skipped tests or classes | 23 |

The 7 were a fault of the setup: the unpacked Cinder lacked `resource_filters.json`, and so ignored filters. With Debian's file, both of their modules passed. The driver logged no error.
Two earlier attempts were stopped because they were too slow, without a failure. Keystone needs its memory cache and SQLite's write-ahead log.
