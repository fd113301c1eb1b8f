# Open: the clients of one local proxy write together

**Found by** an independent tester (a model), on real processes.

**Cause.** The gateway's client is the process that connects. A proxy's connections carry the same bytes as those of one program, such as fio or
`nbdcopy`, and those must write together. No fix was built, because each source of a difference failed:

| Evidence | Result |
|---|---|
| The handshake | It has no field that names a client. A credential names a host or tenant, and both machines have the same. |
| The process's other sockets, its byte counts or its libraries | Tried as another user, as a deployed gateway is: `/proc/PID/fd`, `io`, `maps` and `auxv` are all refused. `net/unix` is readable, and names no process. QEMU also accepts connections, so a visible one would prove nothing. |
| The command line | It is readable, but a list of known proxies is never complete, and ssh or Python can be either. |
| Patterns in QEMU's requests | Release 0.2.1 [used them](cookie-base.md). Such guesses caused 18 of its 60 known issues. |
| Make each connection a client | That is how unidentified connections work. A second connection and a reconnect then get EPERM, as `test_only_the_first_remote_connection_writes` shows. |

The proxy would have to pass on its client's identity, which is a new interface. A proxy to `nbd_tls_address` is safe, because its connections are unidentified.

**Test.** The expected failure `test_machines_behind_one_proxy_do_not_write_together`.
