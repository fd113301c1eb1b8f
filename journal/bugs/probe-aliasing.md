# Probes missed a server's periodic pauses

**Found by** the capacity simulator, when an unrelated change shifted the timing of `GrayFaultTest`.

**How it showed.** A server that paused for 20 of every 50 ms stayed in its chains, and the zone's p99 was 17 times the usual: in 1 of 12 seeds before that change, and 5 of 12 after it.

**Cause.** Timely probes are repeated after 10, 20, 40 and 80 ms, which adds up to three periods. Every observer's lag stayed near 20 ms, half of the tolerance, which suggests that
their probes met each pause only at its end.

**Fix.** Each interval is shortened by a random part of up to one half. All of 36 seeds then had their verdict within 2 s, the slowest after 1.9 s.

**Cost.** Up to a third more probes to a server that has just been late.

**Test.** `GrayFaultTest` with `short-pauses`.
