# Exports and imports in proportion to the data

**Problem.** Exporting 32 MiB in 8,192 extents took 25 times as long as `nbdcopy`. A qcow2 export or import of 16 MiB in a 1 TiB volume took ten
times as long as a raw one.

**Where the time went** (load 77): `qemu-img convert` 21 s and `compare` 15 s for the fragmented volume, against 1.4 s for `nbdcopy`. For the huge one,
`convert` took 0.6 s and `compare` 20 s, but 0.16 s against a local file. qemu-img asks for one extent at a time, and each question is a round trip to the chain.

| Option | Result |
|---|---|
| Let the gateway report small holes as data | Trades each round trip for up to a MiB of zeroes. |
| Cache the allocation in the gateway | Another gateway's writer would make it wrong. |
| Copy through a temporary raw file | Needs twice the space, and a file system with sparse files of 16 TiB. |
| Replace qemu-img for every volume | Loses its overlap of reads and writes on dense data, and its handling of compressed images and devices. |
| **Own copy and comparison where the round trips dominate** | Chosen. One pass over the allocation, 2 GiB a request, selects it. The comparison reads the file at the offsets of `qemu-img map`, so it still checks the image with another program's parser. |

One run each, on a shared machine at load 260 to 320. The times are therefore rough, and were not repeated on an idle machine.

| Command | Before | After | Reference |
|---|---|---|---|
| Export, fragmented | 79 s | 28 s | `nbdcopy`, which reads once instead of twice: 16 s |
| Import, fragmented | 36 s | 12 s | |
| Export, huge, qcow2 | 27 s | 3.6 s | Raw: 1.5 and 3.4 s |
| Import, huge, qcow2 | 24 s | 4.1 s | |

The test counts the gateway's allocation queries instead of timing them. An import of a compressed image still compares with qemu-img.
