"""An unaligned write to a clone counts as one request against its IOPS limit."""
import time

import pytest

from clone_support import create_parent
from harness import BLOCK_SIZE

IOPS_LIMIT = 5  # The writes are serial, so their latency must be below its inverse.
WRITE_COUNT = 40
SECTOR_SIZE = 512
LIMIT_OPTIONS = ["--iops-limit", IOPS_LIMIT, "--burst-seconds", 1]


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
