# `volume delete "" --count 2` deleted the volumes 0 and 1

**Found by** an independent tester of the tools (a model), on real processes.

**How it showed.** An unset shell variable became an empty prefix. The same tester saw a malformed `--size` reported as an "invalid rate".

**Cause.** A deletion did not validate its prefix, and sizes shared the parser of rates.

**Fix.** An empty prefix is refused, and sizes have their own parser.

**Test.** `test_deletion_refuses_an_empty_prefix` and `test_malformed_size_is_not_called_a_rate`.
