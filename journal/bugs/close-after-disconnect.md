# Requests before `NBD_CMD_DISC` were dropped

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** A client sent 3,000 trims and `NBD_CMD_DISC`, and closed its socket. Only the first of them ran.

**Cause.** A failed reply, or the hangup of a paused connection, closed the stream with its unread input. That is right
for a killed client, whose writes must not run late, and the gateway did not look for the difference.

**Fix.** At a hangup the stream reads what the socket still holds, and the connection follows the request headers in
it. If they lead to `NBD_CMD_DISC`, the requests run and their replies are dropped. Otherwise the input is dropped at once.

**Cost.** The contents of one socket buffer move into the gateway's memory until those requests have run.

**Limit.** TCP discards what the client's own kernel has not sent when a reply reaches the closed socket. The gateway
never receives those requests, nor the `NBD_CMD_DISC` behind them, so it sees a killed client.

**Test.** `tests/system/ownership/test_close_after_disconnect.py`.
