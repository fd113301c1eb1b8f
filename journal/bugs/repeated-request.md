# A repeated request reached a newer volume of the same name

**Found by** code review, and shown on real processes by an independent tester of the metadata (a model).

**How it showed.** The reply to `volume delete`, `update` or `resize` was lost, and another tenant reused the name.
The command's next attempt deleted or changed that volume, and exited 0.

**Cause.** The leader could not tell a repetition from a new request. Every other change had the same fault: a repeated
`server remove` could undo a readmission, and a repeated `tenant delete` could delete the tenant's successor.

**Fix.** The commands send a random idempotency key. The leader commits each result under it, after the change itself, and
answers a repetition with that result. A request for volumes first commits their ids, so one that a leader's failure has
interrupted is refused if a name has been reused.

| Option | Outcome |
|---|---|
| Look up the volume id, and send it as a field | Rejected. A 0.2.0 leader refuses unknown fields during an upgrade, and it covers neither `--count` nor servers and settings |
| Remember the keys in the leader's memory | Rejected. A change of leader is the usual reason for a repetition |
| A header, and committed results | Chosen |

**Cost.** One or two small records per change, in commits that took place anyway. Later requests erase them after 5 minutes.

**What remains.** A request that a leader's failure interrupts was [fixed later](command-outcome.md). Clients that send no key are [protected in part](repetition-without-key.md).
A refusal is stored like any result, on purpose: a delayed attempt must not take effect after its client was told that it failed.

**Tests.** `tests/system/metadata/test_retry_reaches_newer_volume.py` and `sim/cluster/repeated_request_test.cc`.
