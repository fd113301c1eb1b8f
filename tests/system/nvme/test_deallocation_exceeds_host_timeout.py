"""A deallocation counts as one request, however many ranges Linux has merged into it."""
import struct
import time

import pytest

from harness import BLOCK_SIZE
from raw_nvme import SECTOR_SIZE, Controller

MANAGE_DATASET, DEALLOCATE = 0x09, 1 << 2
RANGE_COUNT, COMMAND_COUNT, IOPS_LIMIT = 256, 8, 2


@pytest.mark.parametrize("is_clone", [False, True], ids=["volume", "clone"])
def test_merged_discards_count_as_one_request(cluster, is_clone):
    """With a charge for each range, one command takes 128 s, and the socket's timeout ends it."""
    size = RANGE_COUNT * 2 * BLOCK_SIZE
    name = "parent" if is_clone else "v"
    cluster.create_volume(name, size)
    with cluster.connect(name) as handle:
        handle.pwrite(b"a" * size, 0)
    if is_clone:
        cluster.run_command("snapshot", "create", "parent@base")
        cluster.run_command("volume", "clone", "parent@base", "v")
    cluster.run_command("volume", "update", "v", "--iops-limit", IOPS_LIMIT, "--burst-seconds", 1)
    controller = Controller(
        cluster.run_json("nvme", "create", "v", "host", "--gateway", "gateway-1"))
    # Each has a whole block and part of the next.
    ranges = b"".join(struct.pack("<IIQ", 0, 9, 16 * index) for index in range(RANGE_COUNT))

    start_time = time.monotonic()
    for _ in range(COMMAND_COUNT):
        controller.io_queue.run_command(MANAGE_DATASET, RANGE_COUNT - 1, DEALLOCATE, data=ranges)

    # The limit still applies. Its burst and one request in debt pass at once.
    assert time.monotonic() - start_time > (COMMAND_COUNT - IOPS_LIMIT - 2) / IOPS_LIMIT
    expected_data = (bytes(9 * SECTOR_SIZE) + b"a" * 7 * SECTOR_SIZE) * (RANGE_COUNT // 2)
    assert controller.read(len(expected_data)) == expected_data
