# Brief pauses of healthy hosts

## Problem

A virtual machine pauses for 80 to 300 ms about every ten seconds ([measured](../reports/promise-3-on-separate-machines.md#evictions-for-single-pauses)). The tolerance follows the
*median* of the gateways' longest latencies, so such rare pauses do not raise it, and each one caused a verdict. On 17 machines at the peak load, one came 11 s before a cut and left 1,145 of 4,000
volumes with two copies. The simulator's `--noise-ms` never showed this, because its pauses are frequent enough to raise the tolerance. The scenario `rare-pauses` does.

## Causes

1. A pause cannot be told from the start of a hang, and nothing remembered that the previous ones had ended.
2. The verdict outlasted the pause by 0.25 to 2 s, in which every chain with a request dropped the server. Observers keep half the tolerance for an ended delay, which is exactly the
   level below which a slowness ended. The three testers count a delay in full, and their lag takes 2 s to decay.

## The rule

The leader keeps the peak lag of every episode that reached half the tolerance and ended within 4 s. It fades with a time constant of 2 minutes. A lag must last for twice that peak, and at most for the failure timeout.
A zone without pauses has no such delay. For half a failure timeout after a verdict, no tester starts, and the slowness ends below three quarters of the threshold.

## Measured

Simulated: `catena_capacity_sim rare-pauses --servers 12 --servers-per-gateway 6 --volumes-per-server 20 --rate 100 --fault-seconds 40 --heal-seconds 3`, seeds 1 and 2.

| State | Volume-seconds below three copies | Chain changes | Longest request |
|---|---|---|---|
| Before | 34%, 35% | 1,974; 2,188 | 247, 269 ms |
| A lag must last 1.5 times the peak of the episodes above the tolerance | 4.7%, 6.2% | 326; 792 | 294, 288 ms |
| Twice the peak, from half the tolerance; the slowness ends with the pause | 2.6%, 0.8% | 388; 156 | 275, 260 ms |
| Also episodes that load explained | 1.1%, 0.8%, all from the first pause | 174; 156 | 300, 260 ms |

The evictions had not even shortened the longest request.

**The price** is that a hang in a zone with pauses of 300 ms is found after about 0.6 s, and at worst by the heartbeats. The first pause of a quiet zone, or of a new leader, still causes a verdict.

## Wrong guesses

- Episodes that load explained were first left out. But the backlog after a pause looks like load, so most pauses taught nothing.
- Ending a slowness early first counted as a brief verdict, which excuses the next lag as saturation. A link with 50 ms of delay dips after its first probe, and then stayed in its chains. The scenario `delay` caught that.
- A higher threshold instead of a duration was rejected: observers cap a lasting lag at four tolerances, so a threshold of 600 ms would hide every slow disk.
