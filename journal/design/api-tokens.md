# Tokens for tenants and monitors

**Problem.** One token could do everything, so a tenant could not create its own volume, and a monitor could delete any.

## Where a request is authorized

| Option | Result |
|---|---|
| In each operation's handler | A new operation would be open until somebody remembers the check. Snapshots, clones and NVMe exports were being added at the same time. |
| In the HTTP handler | It does not know who owns a volume, and a check there races with a rename or a deletion. |
| **One table in the config service** (`authorization.cc`) | Chosen. It runs on the thread that owns the names, for the leader and for a follower's stale read. |

The table lists operations, the request fields that a tenant may set, and the response fields that it sees. Each of the three denies by default.
Listing only operations would have leaked: a clone's `parent` may be another tenant's volume, and `iops_limit` is the operator's.

A change is checked twice: statically on arrival, and against the uncommitted names inside the request log, right before it starts. Checking
ownership before the request log broke the repetition of a deletion, whose volume no longer exists. Checking it after `Catena-Expected-Id` would have
answered 428 or 422 for another tenant's name and 404 for a free one.

## Names

Volume names are one namespace, because an NBD export on the local socket has no tenant. A 409 would tell a tenant that another has the name.

| Option | Result |
|---|---|
| A namespace for each tenant | Changes every lookup, the export names, the rebuild and the format. |
| A separator that names cannot contain now, such as `acme/web` | No conflict with old names, but `/` needs escaping in every API path, and each validator must learn it. |
| **The prefix `TENANT.`, reserved while the tenant has a token** | Chosen. Gateways, servers and the other operations are unchanged. Its cost is one check when the token is created. |

Three more leaks showed in the code: `next_after_name` was the last scanned name of any tenant (pages now come from an index by tenant), idempotency
keys were shared by all callers (now prefixed with the token's hash), and `volume explain` names a busy neighbor (the operator's alone).

## Load

The limiter runs on the HTTP thread, so a refused request costs the config service nothing. It needs the token's tenant there, hence the copy in `TokenTable`. A follower may lack a
token that was created a millisecond ago, so an unknown token with the prefix `catena-` is passed to the leader, under one shared limit, instead of getting 401.

Not isolated: TLS handshakes and the 512 connections, which precede the token. They load the HTTP thread, not the one that changes chains.

## A restored store

A restored etcd would revive a revoked token. Credentials are suspended and resumed, because a running guest cannot change its own. No guest
depends on a token, so a rebuild simply revokes them all, and until then a token other than the admin's reads only the status.

## Measured

Six processes listed one tenant's 200 volumes as fast as they could for 12 s, while another tenant listed its own. Two runs on a shared machine at
load 40, where each read waits for etcd on a busy disk:

| Flood | Admitted / refused | The other tenant's p50 | Its p99 |
|---|---|---|---|
| None | | 28 and 13 ms | 221 and 25 ms |
| With the tenant's token | 1,100 / 73,000 to 78,000 | 17 and 15 ms | 42 and 30 ms |
| With the admin token, which has no limit | 1,700 / 0 | 21 and 24 ms | 48 and 49 ms |

The admitted count is the burst plus the rate. The latencies are within this machine's noise, so they show no delay, but prove no gain either.
