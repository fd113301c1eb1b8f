# A suspended host answered a read from an expired lease

**Found by** code review. The documents listed it as an assumption.

**How it showed.** A tail and a gateway are stopped together with their `CLOCK_MONOTONIC`, as in a suspension. The chain drops
the tail, and a guest writes. The two resume before their network does, and a reader gets the old block.

**Cause.** Leases were measured on `CLOCK_MONOTONIC`, which does not count a suspension.

**Fix.** `TimePoint` is on `CLOCK_BOOTTIME`. A second clock for read leases alone would have left out grants and the leader's
leases. As a type, it also lets the compiler find each comparison with `steady_clock`. A suspension now looks like a paused
process, which the simulator has always covered. Both clocks are read without a system call.

**Open.** A hypervisor can stop all clocks of its guest, and a clock can drift by over 5%. No lease is safe then: the reader
cannot observe that time has passed, and the others cannot wait for it. The only remedy is to ask every other member for each read,
which adds a round trip to every read and replaces the lease protocol. That was not built.

**Test.** `test_suspended_host.py`, which sets the clocks back through a preloaded library. No real host was suspended. Its case
`hypervisor_pause` is an expected failure.
