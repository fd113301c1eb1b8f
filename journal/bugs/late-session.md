# A killed client overwrote the virtual machine that replaced it

**Found by** an independent tester of attachments (a model), on real processes.

**How it showed.** A client was killed with 8 MiB outstanding while the servers restarted, and a machine started on
another gateway. On 19 of 32 volumes the held write landed last and fenced that machine.

**Cause.** A session ranked by when it reached the chain, and a connection that was paused by backpressure did not
notice its close.

**Fix.** A paused connection closes on a hangup. That alone misses TCP, whose FIN waits behind the data, and a live
client in a partition. So the request that opens a session states the connection's age. The head fences a client if a
newer one has written, and moves newer sessions that have not written above it. An age lacks the time in transit, so
the head accepts it only after a short round trip. For events from before it became the head, the gateway states the
table version that the config service had told it.

**What failed.** Moving a session of unknown age above the late one: Spin showed an older, idle client overwriting the
newest. Fencing the late client in every such doubt, with times kept for one epoch only, fenced the right machine in 2
of 12 restarts of 16 volumes, because the third server joined between the two requests. The times now last while one
process stays the head, and 36 of 36 runs passed. Giving every fenced client that returns generation 0 made `volume
attach` select it as the newest, which the simulator found.

**Cost.** One more round trip for a volume's first session, and one metadata commit for each new writer. If the head
changes between two sessions that the config service has not heard of, the later is fenced until `volume attach`. Both
the gateway and the head must be upgraded.

**The check of the fix.** An independent tester (a model) found three faults. Restored sessions lost their order, and
are now sorted by connection time. A connection that had waited for another claimed what the gateway learned
meanwhile, and now claims nothing. A failover fenced a new machine beside an older reader, so every member now notes
when the table last changed.
`test_session_order.py` covers them.

**Open.** Under random faults, an independent tester of the tools (a model) saw the newest client get EPERM. Both of our repetitions followed a
restart of its gateway in a stall of the chain. The simulator shows the same if the gateway had not heard of the previous writer. The next process does not trust the saved connection time,
which may be from an earlier boot. Saving a boot id with it was not tried: an error there would turn a refusal into an overwrite.

**Test.** `tests/system/ownership/test_killed_client_overwrites_live_vm.py`, `sim/cluster/late_session_test.cc` and
`spec/session_order.pml`.
