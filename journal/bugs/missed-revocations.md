# A revoked credential outlasted 1,024 later revocations

**Found by** code review.

**How it showed.** A gateway that was cut off during more than 1,024 revocations, and then reached only its storage
servers, kept serving the credentials of the earlier ones.

**Cause.** Servers relay a bounded log, and nothing told the gateway that it was incomplete.

**Fix.** The log keeps one entry more. A gateway whose credentials are older than all of a full log closes its TLS
connections and accepts no credential until it reaches a config replica. Relaying every revocation was rejected: each
restarted server would fetch the whole history from the leader.

**Cost.** Valid TLS clients of such a gateway wait too.

**Open.** A gateway that reaches neither the config service nor an informed server cannot learn of a revocation. Letting
credentials expire would close that, but would stop healthy volumes in every long config outage.

**Tests.** `test_tenant_isolation.py`.
