# Review of the assumptions about other software

The simulator replaces the sockets, TLS, the disk and etcd with models, so it cannot find a wrong belief
about them. This review read the code that touches each of them against the NBD specification
(`doc/proto.md`), QEMU's `block/nbd.c`, etcd's changelog and its source at v3.4.23, and the documented
behavior of Linux and OpenSSL. It also read the write path, the chain change and store recovery.

## Mismatches

| Assumption | Fact | How it was shown | Fix |
|---|---|---|---|
| Nothing is sent after the peer's TLS `close_notify` | libnbd sends it right after `NBD_CMD_DISC` and then awaits its replies. The server must answer them and shut TLS down. | libnbd failed the requests in flight with `ENOTCONN` | Only a fatal error stops encryption, and a stream ends with `close_notify` |
| `close` delivers what was sent | With unread input, TCP resets the connection and drops it | Read, not observed | A closing stream discards input until the peer closes, for at most 2 s |
| Keepalive tolerates a lost packet | With `TCP_USER_TIMEOUT`, one unanswered probe ends the connection at the next check, and the interval equalled the timeout | A link that was down for 0.9 s ended an idle connection with a timeout of 12 s. With an interval of 1 s it survived. | Probes repeat every 5 s at most |
| An etcd watch has no gaps unless it says so | 3.4.23 can omit events around a compaction and repeat others. The fixes are in 3.4.24 to 3.4.36, which Debian 12 lacks. | After `etcdctl compact 3`, a watch from revision 3 showed that transaction's put and not its delete | Followers verify each commit; see below |
| `catena status` shows etcd's quota alarm | The alarm refuses every write, so no replica leads and nothing answers | With the alarm raised, commands said only "knows no config leader" | That error lists the members' states, and a failed campaign is logged |
| Every message fits in 8 MiB | A registration for a rebuild takes up to 430 bytes per replica, and a store allowed 65,536 | With 21,000 volumes on three servers, `catena config rebuild` aborted all three | 8,192 replicas per server |
| The same | Gateways get all credentials in one message, and 8,000 tenants may have 512,000 | Computed: 33 MB, which would abort each config replica that a gateway asks | 4 MiB of credentials per zone |
| What a restarted process reads is on the disk or will be flushed | After a failed flush, Linux keeps the pages and marks them clean | Read, not observed. Needs `storage.buffered_io`. | Opening a store drops its cached pages |
| A file is durable after its own directory is flushed | A new directory's entry needs a flush of its parent too | Read, not observed; ext4 and XFS hide it | The parents are flushed. No test can see it. |
| `SSL_get_error` describes the last call | It reports any error that is left on the thread | Unit test | The queue is cleared before each call |
| A TLS key lasts as long as its connection | RFC 8446 limits AES-GCM to about 380 GB per key, and OpenSSL 3.0 does not update it | Read | A key update every 128 GiB. QEMU and libnbd passed with the limit lowered to 700 kB. |

### Verifying the watch

A follower that missed an event would later lead from stale records, and could start a chain change from
an epoch that is not the last.

| Option | Verdict |
|---|---|
| Require a newer etcd | Debian 12 has none |
| Load a snapshot at each election | Adds 1.4 s to every failover at 60,000 volumes |
| Compare the number of keys at each election | One more request in the failover, and it misses a lost overwrite |
| Put the number of changes into the leader key, and require consecutive revisions | Chosen. It costs no request. |

Since each commit is one value of a log, followers watch no deletions.

## Checked, and correct

| Area | Checked |
|---|---|
| NBD | Option errors and their payloads, `STARTTLS` with buffered plaintext, flags per command, error numbers, overflow of `offset + length`, the payload of a refused write, block status alignment and `REQ_ONE`, `FAST_ZERO`, `CAN_MULTI_CONN` |
| QEMU | No error reply during a fault, size of error chunks, resending after a reconnect, a refused reconnect is retried |
| io_uring | Short transfers continue. A completion owns its buffer and descriptor, and the loop waits for all of them before it ends, so nothing is cancelled. An overflow of the completion queue re-arms the poll. The lock of a killed process lasts until its last write has completed. |
| Flushes | A failed write or flush is final for the process. `RWF_DSYNC` is trusted only for its own write. Recovery flushes what it read before it confirms it. A store file is zero-filled, so no write converts an extent, and it is named only when complete. |
| OpenSSL | No resumption or renegotiation; a pre-shared key counts only if the handshake used it |
| etcd | The largest commit against the limits on operations and bytes; the gateway's receive limit (2 GiB); a timed-out commit is repeated under the same comparison; pages of a snapshot share one revision; a compacted or cancelled watch, also after a pause of 135 s. Leases are not used, and freed pages are reused, so defragmentation is needed only after an alarm. A stale linearizable read (fixed in 3.4.42) only delays a follower, because elections compare revisions. |

No fault was found in the write path, the chain change or store recovery.

## Second review: delegated changes, delayed commits and the packed log

These changes can lose data if they are wrong, so each was traced through the cases below. No
trace ended in a lost write or a wrong read.

| Change | Case | Why it is safe |
|---|---|---|
| [Delegated change](../design/delegated-change.md) | The leader seals one old member while the head activates the others | That member never serves the head's epoch. If it stays, the epoch cannot commit without it and it has the head's whole log; if it leaves, the head never activates. |
| | A decision is adopted after the leader's own change has prepared a higher epoch | Every log of that change is a prefix of the head's |
| | An old disk lacks the decision | It needs a second witness, which has the decision if the epoch has served |
| | A deposed leader delegates, which needs no commit | The next leader adopts the decision or supersedes it. Its delete orders are void for a replica that has prepared a higher epoch than the record's. |
| | Repeated, late or cancelled commands | The head passes the seal once per epoch, and requests name the receiver's incarnation |
| | A rebuild | It takes the highest activation, and a leaving member still reports its decision |
| Delayed commits | Reads, retries and sub-block writes at a member that lags | They wait for the commit and request it, or use the uncommitted record |
| | The only member that has committed fails | The longest log wins |
| Packed log | A commit with a checkpoint step times out and is repeated | One comparison covers both. No put lies in a range that the transaction deletes, which etcd would refuse. |
| | An interrupted checkpoint; a new leader; a restored snapshot | The log is complete until the last step, and a log key never exceeds etcd's revision |
| | A leader now outlasts 10 s without etcd | Grants still need a commit in the last second, and answers one in the last 360 ms |
| Shared disk reads | A block is overwritten or merged during a read | The load delays the reuse of its location, and a sub-block write copies the buffer |
| Threaded transport | Data races, full queues | Only copies cross the threads. Link states are old by at most one heartbeat. |
| Shorter TLS read loop | Input left inside OpenSSL | `SSL_has_pending` covers both decrypted and unprocessed bytes |

| Finding | Result |
|---|---|
| The leader could start a change between the report of a decision and its adoption, and then sealed the working epoch itself (I7) | Fixed in `can_start_change`. `volume_controller_test.cc` tests it. |
| With the delete order's `record_epoch` ignored, 3,000 simulator seeds passed, and no test set it | A storage test now fails without it |
| A block that is damaged at the tail within 300 ms of its first write has no committed copy on the other members yet, so the repair fails | Left. The gateway then reads another member, and a later read or scrub repairs the block. |

## Left as it is

- `TCP_USER_TIMEOUT` also ends a connection whose peer acknowledges but keeps its window closed (observed).
  A TLS client that is paused for 120 s with unread replies must reconnect.
- Both copies of the superblock share one 4 KiB block. A disk that destroys a whole physical sector at a
  power loss turns that into a failed store, which is replaced like any other.
- A host name is resolved on the event loop, once per peer. A DNS outage at start delays that node's I/O.
- NBD names no client and no volume identity. A client that reconnects after its volume was deleted and
  created again under the same name gets the new volume.
- A client with several connections may resend a timed-out write on another that is already open, as the
  Linux kernel's does. Only a new connection waits for the unread requests of earlier ones.
