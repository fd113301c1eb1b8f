# A tenant's refused requests filled etcd

**Found by** an independent tester of tenants (a model).

**How it showed.** Attachments with an invalid `gateway` of 64 KB and new idempotency keys, at the tenant's allowed rate, grew etcd to 900 MB in five minutes.

**Cause.** `parse_node_id` quoted its whole input, and the `RequestLog` committed an error message of any size. The change log also wrote the whole
request, its `Catena-Caller` header and the error.

**Fix.** The limit is where the text is kept, so that it holds for every message: 1 KiB of an error in the request log and the change log, and 4 KiB of a
request in the change log. `truncate_text` cuts between UTF-8 characters, which `quote_text` did not.

**Cost.** The repetition of a refused request gets only the first KiB of its error. A tenant can still keep about 3 MB of errors in etcd.

**Tests.** `test_refused_requests_fill_metadata_store.py`, and `test_long_texts_are_truncated_in_the_change_log`.
