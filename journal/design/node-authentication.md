# Authentication between nodes

## Problem

Every connection between nodes must be authenticated, and encrypted when it leaves the machine. After
a partition, 900 servers reconnect to about 200 peers each, so the handshake must be cheap. A gateway
runs beside tenants' VMs and must not be able to act as a server or as another gateway.

## Options

| Option | Verdict |
|---|---|
| A certificate per node | Allows revocation, but needs a signature and a verification per side and connection, and expires. Not built. |
| One shared key for all nodes | A compromised VM host could impersonate the config service. Not built. |
| Keys derived from one cluster secret | Chosen. The accepting node derives the connecting node's key from its id, so there is no key table. |

The cost of the choice is that a storage server holds the cluster secret and that no node key can be
revoked by itself.

TLS alone could authenticate with the same keys. The HMAC exchange comes first because loopback
connections then need no TLS at all, and because a wrong cluster id or node id gets a precise error
instead of a TLS alert.

## Details that mattered

- OpenSSL's memory BIO keeps its largest buffer for the life of the connection. A custom BIO that
  reads from the receive buffer and appends to the send queue holds none, and saves a copy in each
  direction.
- A PSK client accepts a server that presents any certificate instead, unless verification is on. The
  client therefore verifies against an empty trust store. Setting that mode on the shared context
  broke the server ("session id context uninitialized"), so it is set per client connection.

## Half-open connections

The first partition drill stalled touched volumes for 14 s after every heal. The config leader had
timed out its bulk connection during the cut, and its reset was dropped. The server's end was idle,
so it looked healthy until TCP keepalive ran.

Keepalive every second would find this, but with 180,000 sockets on one test machine it is a
constant load. Instead, a node sends an empty frame on its other lanes whenever a new connection with
that peer authenticates, and once a second on an idle connection that a caller is polling. In the
next run of the same drill (20 servers, 5 s cut) the longest stall was 1.2 s.
