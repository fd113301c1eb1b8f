# A host's `nbd_loopback = false` was ignored

**Found by** an independent tester of the tools (a model).

**How it showed.** With `true` at the top level, the host's gateway served every volume to every local user.

**Cause.** The zero value of each option meant that it was absent, and that of a boolean is `false`.

**Fix.** The option is optional. No other host option has a valid zero value.

**Tests.** `test_host_switches_nbd_loopback_off`.
