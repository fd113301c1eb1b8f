# A config follower without file descriptors aborted when it campaigned

**Found by** an independent tester of the core (a model), first under random faults.

**How it showed.** Both followers got `EMFILE` for 4 s while the leader crashed. Each ended with an uncaught
`boost::system::system_error`, so no config replica was left. No data was lost.

**Cause.** Asio opens its reactor's descriptors when the first socket of an `io_context` is constructed, and throws if it
cannot. A follower first uses its writing etcd client in the campaign.

**Fix.** `HttpClient` constructs the stream inside the handler that already covered the source address, and returns
`kUnavailable`, which callers retry. Opening the reactor in `create` was considered, but clients are also created at run time, so
it would only have moved the exception. The HTTP server constructs its acceptor at the start of the process.

**Test.** `HttpTest.FirstRequestWithoutFileDescriptorsIsUnavailable`, which failed before the fix.
