# One etcd value per commit

## Problem

A cut of 30% of the full zone needs about 40,000 activations, and the heal 50,000 more. With one etcd key
per record, a transaction of 1,024 keys took about 170 ms on the zone's 4-core hosts. That is 5,000 records
a second, and the volumes resumed after 7 to 9 s instead of 3 s. etcd's cost is per key: JSON, the index,
the database and a watch event for each follower.

## Options

| Option | Verdict |
|---|---|
| Buckets of records in one key | Not built. A cut changes two thirds of the volumes at random, so every commit would rewrite nearly every bucket |
| gRPC instead of the JSON gateway | Not built. It leaves the cost per key |
| Several commits in flight | Not built. It also leaves that cost, and the single sequence is what resolves an ambiguous timeout |
| A log with one value per commit, and checkpoints from the leader's memory | The event loop would serialize the whole state, or each replica would keep a second copy |
| The same, with checkpoints that are merged from etcd itself | Chosen. The reader thread is idle on a leader, and merging is the code that loads the state |

The change is confined to `src/etcd`, so the rollback rules and `config rebuild` are untouched.

**No manifest.** Applying an incomplete checkpoint over the complete one, and then the whole log, gives the
right state: each record in it either equals the older one or is overwritten by the log. So the parts need
no atomic switch, only the final deletions do. They ride on ordinary commits and are fenced with them.

**The key `limit`.** Followers watch neither checkpoints nor deletions. Without this key a new leader would
not know the size of the log, and would have to read the store at the worst moment, just after a failover.

## Gains

`config_commit` with five members and four followers, 60,000 volumes, records of about 200 bytes, on
loopback and one shared disk. The kernel had no `netem`, so there is no network delay. Records per second
at saturation:

| Version | Records/s | etcd's CPU time | Conditions |
|---|---|---|---|
| One key per record, 1,024 per commit | 14,100 to 15,500 | 103 to 105 s | Three runs on the whole machine, alternately with the next row |
| Final | 80,400 to 91,900 | 21 to 22 s | |
| Final | 49,700 and 76,000 | 22 and 24 s | This and the following: 12 cores, one run each, while other work saturated the disk |
| Final, but without compression | 32,400 | 46 s | Directly after the 49,700 |
| Final, but 1,024 records per commit | 38,700 | 32 s | |
| Final, but Zstandard level 3 | 73,800 | 20 s | No gain; level 1 stays |
| Final, but without checkpoints | 77,600 | 21 s | They cost nothing measurable |

So packing and compression give about 2.6x and the larger commit another 2x. Compression halves etcd's CPU
time. A full commit still takes 80 to 100 ms, of which we attribute most to the gateway's JSON decoding;
etcd's binary has no symbols, so that was not profiled.

The leader's event loop spent 7.5 to 8.7 us per record before and 3.0 to 3.6 us after, and a follower's 7.4
to 7.7 us before and 1.2 us after. The leader's figure includes building the benchmark's record. The batch is
no longer copied twice, nor freed on another thread. These gains cannot be separated from the prefetching in
`MetadataState`, which the later build also had. Before that existed, one pair of runs without mimalloc
showed 9.2 against 5.0 us on the leader, and 3.5 against 1.9 us on a follower.

Keeping committed records serialized, and parsing them on use, would save at most the remaining 1.2 us of
applying one. It was not built.

## Mistakes

- The first version deleted the log up to the revision that it had read. Keys carry the revision that a
  commit is expected to get, so a foreign write to etcd would have let it delete an unmerged commit. It now
  deletes up to the last key that it read. This was found by reading, before any run.
- Pages of 256 keys were up to 128 MB. With 600,000 volumes an etcd member then peaked at 2.6 GiB and a load
  took 11.2 s. Pages of about 2 MiB gave 1.9 GiB and 9.7 s, in one run each.
