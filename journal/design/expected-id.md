# A change of a reused name carries the id

**Problem.** A repeated `DELETE /v1/volumes/v` could delete a newer volume `v`. Idempotency keys are optional and expire after five minutes.
For requests without one, 0.2.1 guessed: it refused an equal request within five minutes if the tenant or the leader had changed.
That missed the most common case, one tenant that reuses a name, and all tenants.

| Option | Verdict |
|---|---|
| Never reuse names | Orchestrators and people do reuse them. |
| Require the id always | It breaks every program, although a first holder cannot be mistaken for an earlier one. |
| Require an idempotency key, and keep it for ever | Unbounded state, and no help against a first attempt that is merely late. |
| Require the id when the name has had an earlier holder | Chosen. The records of deleted volume names exist already, and deleted tenants now get one. |

**One header** instead of a field in each request, so that later operations get the check from one line in `find_request_target`. `If-Match` was
considered; it promises entity tags that change with the content, and the id does not.

**A flag on each volume** was the first idea. It would have made the history of every volume of 0.2.1 unknown, and broken their programs. Looking the name up among the
deleted ones needs no migration. After a rebuild those records may be lost, so every name needs the id from then on.

**The commands look the id up first.** Sending without it and fetching it after a 428 saves a round trip, but is wrong: that 428 may answer a repetition,
and the lookup would then find the newer volume.

**Deleted.** The id ranges, tenant checksums and times in `RequestLog`.

**Limits.** Tenants that were deleted before this version left no record, so a request first sent to an earlier version is not covered. A deletion with
`count` compares with the highest id, so it also covers an import that began before that volume was created and has since taken one of its names.

**Tests.** `sim/cluster/repeated_request_test.cc` and `test_retry_reaches_newer_volume.py`.
