# Reads without a map page

## Problem

A full server caches a tenth of its block map, so a random 4 KiB read takes 1.9 disk reads: the page, and then the block. The limit is one. The target was 1.05 for a read and
0.05 for a write, within 2.5 GiB of memory for each TB.

## Options

| Option | Memory for each TB | Verdict |
|---|---|---|
| Cache every page | 6.6 GiB, at 141 entries in a page of 4 KiB | Possible before, with `storage.map_memory`. Too large |
| Keep location, checksum and version of each block | 3.6 GiB and more | Would also spare a merge its page read. Over the limit, and every update would change two structures |
| Keep location and checksum of an evicted page, by the page's location on the disk | 2 GiB | Chosen. A page on the disk never changes, so the entry is dropped when that location is released or the page is loaded, and nothing updates it |

A read that finds a wrong checksum needs the block's version for the repair, so it starts again with the page. Pages with a gap or a tombstone are not kept. A read of several blocks loads
the page as before, since it shares that cost among its blocks.

## Results

Single runs of `store_bench --skip-data` on a busy machine. The data blocks are holes of a sparse file, so only the counts and the memory are meaningful.

| Store | Measure | Without | With |
|---|---|---|---|
| 4 GiB, aged, with a full server's share of cache | Disk reads for a uniform read | 1.88 | 1.00 |
| | For a skewed read | 1.54 | 0.85, as concurrent reads of a block join |
| | User CPU time for a read | 9.0 µs | 2.2 µs |
| | Resident memory | 25 MiB | 32 MiB |
| 1 TB, with a computed map | Disk reads for a uniform read | 1.94, just after the restart | 1.00, after about 12 million reads |
| | Resident memory of the process | | 2.6 GiB |

The reads meet their target, at 4% more memory than allowed. A store of 7 TB was not run.

## Why it is off

It quadruples a server's memory, which would exhaust hosts that were sized for 0.2.1, and it does nothing for writes, which are the main job.

## What stands in the way of the rest

- **Writes still take 1.24 reads at 7 TB.** A merge rewrites the whole page, whose versions only the disk has. Sharing that among 20 writes needs 20 deferred entries for each of 10 million
  pages: 6.4 GB at 32 bytes, all of it in each checkpoint and in each restart. The bound on the restart, not the memory, limits them to 4 million. It needs a second level of the map on the disk.
- **It fills only as pages are read.** Loading 10 million pages after a restart would read 42 GB beside the guests.

## Removed

The setting was a new feature, off by default and of no use to writes, and the next release only fixes bugs. Commit `c01738a9` has the code.
