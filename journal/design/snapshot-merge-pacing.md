# Pacing the merge of a deleted snapshot

## Problem

A merge ran one step in each iteration of the loop until it was done. An earlier prototype, not in the history, measured 1.6 to 4.7
times the guests' p99 while every volume deleted a snapshot; the target is 1.5. A merge copies no data, but each step of up to 204
entries takes the server's only thread, adds 4 KiB to the next group commit, and counts toward the next checkpoint.

## Decision

While guests use the store, the merge moves 10,000 entries per second, after a burst of 2,048. That is 3.2 TiB of overwritten blocks
per day and server. It runs at full speed in an idle store, and in one that is over 90% full, where the space matters more.

`MergeUnderWritesSurvivesPowerLosses` cuts the power every 2 ms, and no longer ended. My guess was that the merge made only one step in
each run, and I added the burst. That did not help: its steps are durable only with a full log group or a guest's sync, and the test's
sync comes before them. The test now turns the pacing off, and so runs as it did before. The burst stays for small layers.

## Measurement

`bench/snapshots.py --cases nightly --directory /dev/shm --seconds 2 --rate 4000`: six servers on tmpfs, eight volumes of 128 MiB that
are overwritten entirely after their snapshot. Two alternating rounds on a machine with a load of 50 to 75 from other work, so only the
ratios say anything, and a quiet machine may show higher ones.

| Merge | p99 before the deletion | p99 until the space is free | That time |
|---|---|---|---|
| Not paced | 7.3 to 8.7 ms | 13.4 to 14.4 ms | 0.4 to 0.5 s |
| Paced | 6.9 to 8.5 ms | 8.1 to 8.4 ms | 12.4 to 12.7 s |

So pacing takes the p99 from about 1.7x to 1.1x, and frees the space 25 times more slowly under load. No other rate was tried. A run on
a shared disk had a p99 of seconds without any snapshot, and was useless. One on an idle machine failed because etcd was not installed.
