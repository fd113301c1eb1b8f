# `status` was OK while clients waited or got `EIO`

**Found by** an independent tester of the operator's tools (a model) for the first row, and code review for the others.

| How it showed | Cause | Fix |
|---|---|---|
| A VM hung in its handshake, or a backup in the read of a snapshot, because the gateway reached no server | The gateway reported waits only for volumes with an attachment | It tracks handshakes, and reports them and the waits of snapshots as `guest_stall`, except for the time of a rate limit |
| A clone had lost its parent | Only `volume show` said so | The problem `parent_lost`. It is a warning, since the clone may have overwritten all that it uses |
| A guest got `EIO` for an inherited block | The error arises outside of the requests that are metered | It counts as `guest_io_error`, which is critical |
| Six running imports hid an interrupted one | The list was cut before it was filtered | It is filtered first |
| `catena credential resume` and five other advised commands failed as typed | They lacked their arguments | They have them. `catena server add` says what a deployment needs first |

**Rejected.** Reporting every stalled request of the gateway: a flattening or an orphaned probe would be critical while no guest waits.

**Cost.** Each status reads the record of every clone. A handshake whose client has given up counts until its timeout of 25 s.

**Tests.** `test_status_is_ok_while_clients_wait.py` and `test_status_reports_a_lost_parent_until_its_advice_is_followed`.
