# Lightly written volumes kept all credit

**Found by** an independent tester of the core (a model).

**How it showed.** On 64 MiB stores that were 97% full, 20 volumes wrote 256 KiB once and then 4 KiB ten times a second. Another
volume's 256 KiB overwrite never got a reply.

**Cause.** A volume's demand only rises until it is idle for a second, and each renewed its whole window before a waiting volume
polled again.

**Fix.** The ledger lists the writes that wait for credit. While there is one, it renews no window, and leaves each waiter's
blocks to it in order of arrival. A waiter keeps that priority for 0.5 s, since a stalled chain may hold what it needs, and a
write that would not fit in any case is no waiter. A demand that decays was the alternative, but does nothing against volumes
that really use their windows.

**Cost.** While a write waits, the server's other volumes pipeline no more than their standing credit. A head that runs out of
credit sends one more small message.

**Test.** `test_no_volume_starves_beside_other_writers` in `test_space_credit.py`.
