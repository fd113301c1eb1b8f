# Two critical states after a rebuild raised no alert

**Found by** an independent tester of the tools (a model).

**How it showed.** After a forced rebuild, servers returned with a volume that it had missed. `status` was critical, but its
`Data:` line said "safe", `status --wait` exited with 0, and no alert fired. Suspended credentials, which lock out every TLS
guest, raised no alert either.

**Cause.** All three read `config.rolled_back`, which only describes the leader's phase.

**Fix.** They also read the problem `config_rolled_back`, and the alert reads `credentials_suspended`. Setting the flag itself
was rejected: it means that the leader changes nothing, and it hides the count of unavailable volumes. `status --wait` does
not wait for suspended credentials, since they do not make a restart unsafe.

**Tests.** `test_volume_that_a_rebuild_has_missed_is_not_reported_as_safe`, and the last case of `alerts_test.yml`.
