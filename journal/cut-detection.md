# Finding a cut of many servers

## Problem

The verdict on a 30% cut took the whole failure timeout of 1 s, and 1.5 s after an election, because the lag judge names
nobody in a mass fault. The target for the whole resume is 0.5 s. [mass-faults.md](mass-faults.md) has the leader's profile.

## Options

| Option | Outcome |
|---|---|
| Four times as many heartbeats | Not built: they already take a third of the leader's socket thread, and one lost packet would be a verdict. |
| Name all servers that have missed one heartbeat, if they are many | Not built: it takes a whole interval and a margin, and cannot tell a cut from congestion. |
| Poll every server when many heartbeats are overdue, and wait until the answers have ended | Chosen. It costs nothing without a fault, and each late answer postpones it. |
| Refresh the scheduler's volumes after the urgent changes | Not built: the whole verdict on 270 servers took about 40 ms on real processes. |
| Threads, a chain table, or one committed exclusion | Not built. One of them is needed at 600,000 volumes. |

## Each change, simulated

`catena_storm_sim` with the modelled processor costs, seed 1. The cells are the p99 and the longest resume.

| | `--servers 120 --rate 200` | `--servers 900 --rate 28` | The same with `--leader` |
|---|---|---|---|
| Before (`1a124c4`) | | 1.74, 2.24 s | 3.14, 3.77 s |
| The poll, with a verdict after 232 ms | 0.76, 1.08 s | | |
| Also a change at the first stall report (`2fc0609`) | 0.40, 0.45 s | 0.48, 0.76 s | 1.35, 1.51 s |

Other changes of the detector and of flow control lie between those two commits.

## What failed

- **The first report for every unreachable member** dropped a member of a chain that was only slow, after its heartbeat
  connection had closed. The rule now covers only the servers of a cut. The cell for 120 servers is from the wider rule.
- **Stopping the poll's clock while the leader is late.** A new leader is late for as long as registrations are queued, and
  its verdict came 2.0 s after its start. With only the current delay subtracted and a bound on the silence, it came after 0.5 s.
- **Profiling `config_storm` as it is** shows a quarter of the time in glibc's allocator. The config process uses mimalloc, so
  preload that.
- **The guess that the simulator predicts one machine.** On real processes the resume did not improve, and with the leader in
  the cut it is worse than in 0.1.0 ([table](../docs/recovery.md#resume-after-a-cut)). The untouched volumes' median in the
  first 5 s was 6 to 12 ms, and the runs made a sixth to a third more chain changes, heal included. The probable cause is that
  900 servers saturate 32 cores, which the simulator does not model. No profile has confirmed that, and other work shared the machine.

## 600,000 volumes

The capacity simulator needs 4.5 GB and 3 minutes for 60,000 volumes, and was not run at this size. `config_storm --servers 2700
--cut-off 810 --volumes 600000 --rate 1200000` gave a p99 of 21 s before and 9.5 s after, on an overloaded machine. The two runs
counted 75,860 and 38,180 resumed volumes, which is unexplained, so they show only that 3 s is missed.
