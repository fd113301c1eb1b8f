# One verdict on a mass outage, by polls

## Problem

A 30% cut was found only when its heartbeats timed out, after 1.1 s, and a new leader waited another 1.5 s for servers to find it. The verdict on
lag takes 70 ms, but ignores a fault of more than an eighth of the racks, because an overload looks the same to it. The exclusion also needs
the *complete* set: a server that is missing from it sends its chains back to the leader.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout and more heartbeats | Four times the leader's 3,600 heartbeats a second, all the time, and any pause of 250 ms is a failure. Not built |
| Count the observers' reports | They name only servers that had a request, and 8 each. The set is incomplete. Not built |
| Overdue heartbeats alone | The last one of a fault is due 250 ms after it, and would be judged on a few milliseconds of evidence. Not built |
| The observers raise the suspicion, and the leader polls every server | Chosen. A healthy zone is sent nothing |
| Followers keep each server's last heartbeat, for a new leader | Followers hear a server only from 750 ms after its last reply, which is about when the election ends. A poll at the election gives the same set 0.2 s later, with no new state, and also tells the servers who leads. Not built |

The verdict has no state of its own beyond each server's pending poll. The start of an outage is the time since which two racks have one.

## One state machine

`liveness`, `is_slow` and `is_held_down` were changed in three files. They are now six states with one table of 16 transitions. Counting the `constexpr`
lines of `config/liveness` (without stamps), `peer_monitor.cc`, `report_timing.h` and `server_monitor.cc`, there are 78 constants instead of 86. Three are new.
The others went by merging constants that were equal for a reason, such as the lifetime of evidence at the observer and at the leader, so
there is less to tune but no rule fewer, except the one that kept a large outage from the gateways.

## Results

900 servers on one idle machine, 25,000 requests/s, a cut of 270 for 4 s, tmpfs, no TLS. `a1bef176` and `1009435a` ran alternately. Both are
without exclusions, and `chain_changes_per_minute`, which acts only in the heal, was 120 and 240. The first run of the old version had 3 cores stolen.

| | Before | With the verdict |
|---|---|---|
| Fault-free write p99 | 27.3, 7.3, 7.5 ms | 6.7, 7.5, 7.1 ms |
| Resume p99 | 2.94, 1.92, 2.02 s | 1.48, 1.39, 1.38 s |
| Longest | 4.36, 2.71, 2.97 s | 1.85, 1.88, 1.82 s |
| Config answers, p99 | 1,181, 145, 1,505 ms | 123, 136, 124 ms |

The one verdict whose log line was kept came 443 ms after the first poll, of which 231 ms were allowance for the leader's own lateness. See below.
It was not measured at this size again. With 60 real servers it comes 220 to 233 ms after the first poll.

| Simulated, 60 servers, one seed | Verdict after the cut | Resume p99 |
|---|---|---|
| With exclusions | 0.25 s | 0.26 s |
| With the leader inside the cut, without exclusions | 1.28 s, of which 1.03 s are the election | 1.79 s |
| The same with exclusions | 1.42 s, of which 1.21 s are the election | 1.46 s |

With 60 real servers on a loaded machine and without exclusions, the leader's cut gave 1.39 s in one run. The election is unchanged. Its 0.8 s
could fall only by trusting fewer missed renewals, and a needless election costs 2 to 3 s at full size.

### Blips

Runs with a verdict, of nine seeds, after a cut of 30%. A simulated connection resumes 50 to 300 ms after a cut, with its retransmission.

| Cut | First rule, 30 servers | Final rule, 30 servers | Final rule, 90 servers |
|---|---|---|---|
| 50, 100 ms | 0 | Not run | Not run |
| 150 ms | 9 | 1 | 0 |
| 200 ms | 9 | 2 | 0 |
| 300 ms | 9 | Not run | Not run |

The rule is that late answers postpone the verdict. Its first version counted them from the time of each server's last poll, which the polls about
load overwrote. The first guess, that the ratio was too lenient, changed nothing. A pause of 200 ms causes no verdict.

## What went wrong

- **The leader delayed its own verdict.** The allowance was twice its recent lateness, and it asked each of 270 lagging servers for its load every 10 ms.
  It now repeats no such poll, and allows only for the delays since the outage began.
- **A heal caused three elections** on separate machines ([where-the-time-goes.md](../reports/where-the-time-goes.md)). Returning servers reached a follower first, with
  their stalls, which is the sign for the leader to yield. A server that no replica has answered now withholds that sign for 3 s. The successors then yielded because they
  were too busy to have read any heartbeat. A leader that is late no longer checks. The next run there had no election in its heal.
- **Returned servers became slow 8 s after each heal,** in old and new runs alike: 15 or more of 18 with 60 servers. A peer had answered a probe on a connection that only the observer had
  given up. The probe was never repeated, since "only a closed connection loses a probe", and its lag grew until it passed the highest threshold. With the fix two of the 18 had
  one verdict, just after the heal, and two copies were back after 7.2 s instead of 13.0 s (one run each). That version also repeated the probe on a closed connection, which
  made gateways ping a dead idle server every second, so it no longer does. What remains is that any message of the peer discards the probe, and that alone was not measured. If the
  peer sends nothing more, the lag still grows. The next step is to discard such a probe after 1 s.
- **Probes ran at their limit in a slow zone without a fault.** A gateway's rounds now follow its tick, so they fall from 50 to 10 a second as the tolerance rises. That gained nothing: gateways still sent 877 probes a second, against 873. So the rounds are not their source. Repeated probes of late or watched peers probably are.

### Open: needless yields at full size

In that next run a fifth of the hosts lost over a core to other tenants. The verdict named 269 servers at once, 1.2 s after the start of a cut that took as long to spread. But without a
fault about 100 live servers timed out in 4 minutes, and the leader yielded twice. Each yield came 1 to 1.5 s after four or five servers with consecutive ids, so probably of one host, had timed out, most of them lost by their observers too. A follower
presumably heard one of them in between. The fault is then the server's and not the leader's, so a server that still lags for its observers should not count as a reason to yield. That is not built, and has no test.

## A slow disk among busy processors

The threshold was three times the *peak* lag of the zone, so brief lags of changing servers hid a lasting one. A lag that lasts is now compared with the
peak itself, and with three times the mean. In a steady overload the mean equals the peak, so nothing changes there. `throttled-disk`, 18 servers, pauses of up to 800 ms, three seeds:

| Rule | Found after |
|---|---|
| Three times the peak | 17 s, and twice not in 30 s |
| The mean | 11 s, 14 s, and once not |
| That, and a dip takes back only its own duration | 11, 12 and 14 s |

With pauses of up to 200 and 500 ms it takes 0.6 to 8 s, as before. No healthy server was named in these runs.

## Metastability

`bench/storm_sweep.py` now has 42 points, with blips from 50 ms. 39 are normal within its 40 s. The three cuts past the hold-down start 1,200 copies, and are normal after
43, 55 and 66 s. They wait for the pace of chain changes, and are not metastable. Two figures are worse than before. The untouched p99 in the heal of the last one is 43 times
the baseline instead of 18, for a reason that was not traced. And flapping every 2 s starts 220 to 320 copies instead of 20 to 130, at the sweep's delays of 8 and 15 s. The likely cause is that every server of a
confirmed outage is held down for its connections' backoff, so that the outages count as one.

## Three copies within 15 s: not chosen

| `chain_changes_per_minute` | 75 | 300 |
|---|---|---|
| 60 servers with spare capacity (simulated): three copies after a cut, and after a restart of 44% | 10.3, 9.0 s | 7.8, 6.0 s |
| The untouched p99 in those heals | 1.03x, 1.09x | 1.03x, 1.13x |
| The sweep, whose processors are 30 to 90% busy: three copies after a cut of 5 s | 14, 16, 34 s | 8, 9, 11 s |
| Its untouched p99 after a restart of 40% | 2.7x, 3.3x, 3.6x | 4.0x, 6.8x, 10.4x |
| The same after a cut of 60% | 3.0x, 4.1x, 3.7x | 2.0x, 15x, 12x |

With 900 servers on one machine, 120 gave 16.9 to 18.4 s with the old detection, and 240 gave 15.6 to 16.9 s, both before the lost probes were fixed. The untouched p99 of those seconds was
up to 20 and 27 ms, against 7 ms. A zone with spare capacity already speeds up by itself, and in a saturated one the higher floor buys its heal time with the latency of
untouched volumes. So the default stays at 75.

In those runs the two seconds after the heal had an untouched p99 of 120 to 730 ms, before and after this work, and that is the worst phase of the drill. It precedes the rejoins, and was not profiled.
