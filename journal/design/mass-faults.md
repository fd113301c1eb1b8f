# The leader's work in a mass fault

**Status: superseded by [exclusions](exclusions.md) and the [outage verdict](outage-verdict.md).**

## Problem

One thread decides every chain change, so the stall of a 30% cut is the failure timeout plus that work
([drills-at-d712349.md](../reports/drills-at-d712349.md)). The targets for the p99 of the resume are 0.5 s with 900 servers, 1.5 s
with the leader inside the cut, and 3 s with 2,700 servers and 600,000 volumes.

## Measurements

Around commit `750124d`, one run each on a busy machine, counted from the cut with 1 s of detection.

| Run | Resume p99 |
|---|---|
| `config_storm`, all 39,000 chains at once | 2.55 s, with 2.0 s of CPU |
| `config_storm --rate 25000` | 1.06 s |
| The same with `--new-leader` | 3.0 s |
| `config_storm --servers 2700 --cut-off 810 --volumes 600000 --rate 1200000`, two runs | 11.3 and 13.5 s; 80 µs for each change |
| `catena_storm_sim --servers 900 --leader --measure-config`, simulated | 4.3 s |

In the last run the election took 1.2 s, building the leader's state 0.8 s, and the new leader's verdict on the servers
another second. The profile of a change is flat, and mostly cache misses: the scheduler's model 25%, the fan-out of
server changes 8%, parsing the committed copy 8%, allocation 8%, the wake-up tree 4% and the clock 3 to 5%.

`bench/storm_sweep.py` (simulated) returned to normal latency within 40 s at 28 of its 30 points. The two others are a
20 s cut past the hold-down, at 60% and 90% load. It is not known whether they recover later. The reflex policy failed
at about half of the points.

## Options, in the order to try

1. Defer the scheduler's updates while many stalls are queued, and at a leader's start. Estimated at 25 to 30% of a
   change, and half of the leader's start.
2. Let followers keep each server's last heartbeat, so that a new leader counts silence from before the election.
3. Read the clock once per batch, and keep committed volumes as bytes until they are needed.
4. Replace the controller of `ChangeWindow` by a fixed rate, for the 20 s heal. `GrantEstimator` is budget accounting and
   not pacing, so test many tiny catch-ups before deleting it.

Together these are estimated at 2x. That would still miss 3 s at 600,000 volumes, which needs threads, a table of
shared chains, or changes that the survivors run after one committed exclusion.
