# Baseline

The tag `baseline` is commit `1c4a373b2550`, the first on which a VM kept running through the failure
of each chain member and `catena bench` ran. Nothing had been tuned.

To compare it with the current code, build both and run them alternately. The current `catena bench`
drives both.

```sh
git worktree add /tmp/baseline baseline && make -C /tmp/baseline build && make build
bench/compare.py /tmp/baseline/build/catena catena --seconds 1.5 \
  --cases write-depth-1 read-depth-1 write-zipf write-hot-volume read-zipf
bench/compare.py /tmp/baseline/build/catena catena --seconds 1 --directory /dev/shm --prefills 5 \
  --cases write-zipf read-zipf write-1m
```

On an otherwise idle 32-core virtual machine; median of three rounds, and the worst in parentheses.
"Tuned" is commit `645c8f974df7` with polling enabled in the storage servers.

| | | Baseline | Tuned | Gain |
|---|---|---|---|---|
| Disk | Write at depth 1, p50 | 844 (918) µs | 418 (426) µs | 2.0x |
| | Write at depth 1, p99 | 1,622 (3,834) µs | 754 (1,024) µs | 2.2x |
| | Read at depth 1, p50 | 252 (260) µs | 116 (119) µs | 2.2x |
| | Writes/s, one volume at depth 16 | 11,700 (8,000) | 22,800 (11,300) | 1.9x |
| | Writes/s, 8 volumes at depth 32 | 71,900 (69,800) | 79,200 (78,800) | 1.1x |
| | Server CPU per write there | 56 (57) µs | 76 (78) µs | 0.7x |
| | Reads/s | 131,000 (116,000) | 118,000 (113,000) | 0.9x |
| tmpfs | Writes/s | 89,800 (89,600) | 265,000 (261,000) | 3.0x |
| | Server CPU per write | 57 (57) µs | 23 (23) µs | 2.5x |
| | Reads/s | 378,000 (337,000) | 759,000 (751,000) | 2.0x |
| | 1 MiB writes | 721 (714) MiB/s | 1,570 (1,560) MiB/s | 2.2x |

The gains come from [polling](../design/adaptive-polling.md), [single-write commits](../design/store-group-commit.md),
[direct access to tmpfs](../design/disk-io.md), and replacing a block copy that the compiler had turned into a
byte loop (30 to 45% of a saturated server's samples). Polling is also why the CPU per write rose where
the disk is the limit. Reads on disk did not improve and may have lost 10%.

## Commit `57efb2c`

Rounds of 1 s, through Unix sockets. The host withheld 66 s of CPU time in the four minutes of the disk rows.

| | | Baseline | `57efb2c` | Gain |
|---|---|---|---|---|
| Disk | Write at depth 1, p50 | 1,130 (1,147) µs | 389 (430) µs | 2.9x |
| | Write at depth 1, p99 | 2,425 (2,916) µs | 1,507 (1,671) µs | 1.6x |
| | Read at depth 1, p50 | 254 (262) µs | 98 (103) µs | 2.6x |
| | Writes/s, one volume at depth 16 | 10,700 (10,200) | 19,700 (19,600) | 1.8x |
| | Writes/s, 8 volumes at depth 32 | 79,000 (78,700) | 84,200 (78,200) | 1.1x |
| | Reads/s | 95,500 (94,500) | 97,700 (88,400) | 1.0x |
| tmpfs | Writes/s | 177,000 (159,000) | 366,000 (341,000) | 2.1x |
| | Server CPU per write | 32 (35) µs | 16 (17) µs | 2.0x |
| | Reads/s | 538,000 (507,000) | 1,010,000 (999,000) | 1.9x |

A run just before, on another machine, lost CPU time at 2.5 to 3 times that rate. It gave gains of 2.0x at depth 1,
1.5x for one volume, 0.85x for writes and 0.95x for reads on disk, and 2.2x and 2.4x on tmpfs.

## Commit `603aab4`

Rounds of 1 s, and seven prefills on tmpfs. One round of most write cases met a slowed disk.

| | | Baseline | `1faff9f` | `603aab4` |
|---|---|---|---|---|
| Disk | Write at depth 1, p50, µs | 737 (745) | 336 (340) | 307 (324) |
| | Write at depth 1, p99, µs | 1,491 (1,507) | 606 (3,506) | 606 (3,572) |
| | Read at depth 1, p50, µs | 244 (246) | 109 (112) | 101 (119) |
| | Writes/s, one volume at depth 16 | 12,200 (11,200) | 28,400 (16,800) | 19,900 (19,700) |
| | The same on another, disturbed machine | | 19,000 (17,300) | 19,600 (13,600) |
| | Writes/s, 8 volumes at depth 32 | 86,200 (31,600) | 103,000 (31,100) | 115,000 (33,800) |
| | Reads/s | 154,000 (125,000) | 124,000 (120,000) | 147,000 (138,000) |
| | 1 MiB writes, MiB/s | 678 (174) | 603 (176) | 962 (187) |
| | 1 MiB reads, MiB/s | 1,443 (1,175) | 1,365 (1,134) | 3,126 (2,146) |
| tmpfs | Writes/s | 115,000 (109,000) | 323,000 (296,000) | 342,000 (311,000) |
| | Server CPU per write, µs | 41 (44) | 19 (20) | 18 (19) |
| | Reads/s | 472,000 (472,000) | 913,000 (874,000) | 891,000 (886,000) |

## Commit `5c5d6a6`

Rounds of 1 s with `--write-limit 600`, and seven prefills on tmpfs. The host withheld under 2 s of CPU time.

| | | Baseline | `5c5d6a6` |
|---|---|---|---|
| Disk | Write at depth 1, p50, µs | 729 (729) | 336 (344) |
| | Write at depth 1, p99, µs | 1,491 (1,507) | 582 (606) |
| | Read at depth 1, p50, µs | 238 (238) | 109 (116) |
| | Writes/s, one volume at depth 16 | 11,700 (11,400) | 27,200 (25,600) |
| | Writes/s, 8 volumes at depth 32 | 82,500 (81,700) | 110,000 (110,000) |
| | Reads/s | 119,000 (114,000) | 134,000 (131,000) |
| | 1 MiB writes, MiB/s | 636 (634) | 962 (836) |
| | 1 MiB reads, MiB/s | 1,447 (1,272) | 2,942 (2,328) |
| tmpfs | Write at depth 1, p50 and p99, µs | 479 (487), 1,212 (1,245) | 87 (93), 176 (211) |
| | Writes/s | 108,000 (106,000) | 326,000 (323,000) |
| | Server CPU per write, µs | 45 (46) | 18 (18) |
| | Reads/s | 460,000 (448,000) | 869,000 (864,000) |

## Summary of the gain

The tag `baseline` against version 0.1.0.

| | On disk | On tmpfs |
|---|---|---|
| Write at depth 1, p50 and p99 | 2.2x and 2.6x | 5.5x and 6.9x |
| Read at depth 1, p50 | 2.2x | |
| Writes/s, one volume at depth 16 | 2.3x | |
| Writes/s | 1.3x | 3.0x |
| Reads/s | 1.1x | 1.9x |
| 1 MiB writes and reads | 1.5x and 2.0x | |

Under 8,000 requests/s on tmpfs, the longest stall of 0.1.0 was 0.49 s after `SIGKILL` and 1.07 s after `SIGSTOP`, over one trial
for each of head, middle and tail. The targets were 0.7 s and 2 s.
