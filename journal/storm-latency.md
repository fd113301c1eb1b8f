# Write latency through a storm

## Problem

A 30% cut stalls the writes of 64% of the volumes. Over a storm of 150 s, each second of that stall is
0.4% of all writes, so its length decides the p99 of the zone's writes.
