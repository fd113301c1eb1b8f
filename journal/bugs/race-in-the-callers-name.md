# Threads of a drill raced for the caller's name

**Found by** ThreadSanitizer, in two drills with `--snapshot-volumes`.

**Cause.** Each admin request called `getpwuid`, whose result is a static buffer, and the drill's snapshot workers send requests from several threads. The change log could get a garbled name. No failure was seen.

**Fix.** The name is computed once for each process.

**Test.** `make test-tsan` reports the race without the fix.
