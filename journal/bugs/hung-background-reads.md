# A disk whose reads hung counted as a copy

**Found by** code review.

**How it showed.** Reads hung under a scrub or a catch-up, while writes completed. The server kept its replicas, and nothing named it.

**Cause.** Only probes waited for hung reads, and only guest requests cause probes.

**Fix.** The check behind each heartbeat waits for them too, so the server counts as unreachable after about 22 s, as with a hung sync.

**Cost.** One read that never completes takes the whole server out until it does, or until a restart.

**Test.** `HealingCheckTest` with `kHungReads`, in `sim/campaign/healing_check_test.cc`.
