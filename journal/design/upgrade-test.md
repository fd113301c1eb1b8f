# Testing the upgrade from f22f599

**Problem.** The store format, the metadata and the session table all changed after the first release, each
with its own migration test on data that the new code wrote in the old layout. Nothing opened what the
released binary really left on disk.

| Option | Why not |
|---|---|
| Build f22f599 in `make test` | A second full build, and it needs the git history |
| Commit the old binary | Tens of megabytes, tied to this system's libraries |
| **Commit a stopped cluster** (chosen) | 0.9 MB with xz; the test takes 13 s |

`make_upgrade_fixture.py` asserts the states that it is meant to leave: partial replicas (a bandwidth of 32K
keeps them partial), a stopped server with retained replicas, and stores with uncommitted records. The kill
left four or five unacknowledged writes on each of seven volumes; the test accepts the old or the new content
for each of their sectors.

Three things would have made the test fail for reasons of its own:

- Certificates are valid from two days before their creation for ten years. The script signs them again for
  2000 to 2100.
- etcd stores its members' addresses, so the archive's addresses cannot change. Concurrent runs take turns on an
  abstract Unix socket, which has the same scope as the addresses.
- `xz -9e` had not finished after two minutes on the repetitive blocks. The default level takes 25 s.

**A running guest.** A Linux guest wrote and compared 4 MiB in a loop, through the arguments that the old
`qemu-args` printed. The old cluster was stopped and the new one started in 1.4 s. The loop continued with no
mismatch and no I/O error.

**The version range** went into the two reserved bytes of `Hello`, so the message keeps its 72 bytes and a
version 1 node still gives a readable refusal. Both `Hello`s feed the connection secret, so the range cannot be
lowered in transit.
