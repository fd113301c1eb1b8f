"""An unaligned write to a clone counts as up to five requests against its IOPS limit.

Promise: only requests over the limit wait.

What goes wrong: a guest whose partition is not aligned to 4 KiB gets a fifth of the limit for its
first write to a range, and a third for later ones. An ordinary volume gets the whole limit.

Cause: CloneAttachment::submit_write (src/gateway/clone_attachment.cc) makes the two ends of a write
requests of their own, and write_partial_block sends each again after the fill. None of these is
`is_prepaid`, so VolumeClient::dispatch_fragment charges each.
"""
import time

import pytest

from clone_support import create_parent
from harness import BLOCK_SIZE

IOPS_LIMIT = 50
WRITE_COUNT = 150
SECTOR_SIZE = 512
LIMIT_OPTIONS = ["--iops-limit", IOPS_LIMIT, "--burst-seconds", 1]


@pytest.mark.open_bug("clone")
@pytest.mark.parametrize("is_clone", [True, False], ids=["clone", "control"])
def test_unaligned_writes_get_the_iops_limit(cluster, is_clone):
    create_parent(cluster)
    if is_clone:
        cluster.run_command("volume", "clone", "parent@base", "vm1", *LIMIT_OPTIONS)
    else:
        cluster.run_command("volume", "create", "vm1", "--size", "8M", *LIMIT_OPTIONS)
    with cluster.connect("vm1") as guest:
        start_time = time.monotonic()
        for index in range(WRITE_COUNT):
            guest.pwrite(b"x" * 2 * BLOCK_SIZE, 4 * index * BLOCK_SIZE + SECTOR_SIZE)
        iops = WRITE_COUNT / (time.monotonic() - start_time)
    assert iops > 0.8 * IOPS_LIMIT
