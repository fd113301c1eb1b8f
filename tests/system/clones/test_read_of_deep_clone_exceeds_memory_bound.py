"""A read of a clone takes at most twice its length in the gateway, with any number of ancestors."""
import re
from pathlib import Path

import pytest

from cluster import KIB, MIB
from harness import BLOCK_SIZE, make_block

SIZE_BYTES = 32 * MIB
STRIDE_BYTES = 256 * KIB
MARGIN_BYTES = 16 * MIB


def get_peak_memory(cluster):
    status = Path(f"/proc/{cluster.get_node('gateway-1')['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * KIB


@pytest.mark.parametrize("ancestor_count", [8, 1], ids=["8_ancestors", "control"])
def test_read_takes_at_most_twice_its_length(cluster, ancestor_count):
    cluster.run_command("volume", "create", "level0", "--size", SIZE_BYTES)
    for level in range(ancestor_count + 1):
        if level > 0:
            cluster.run_command("snapshot", "create", f"level{level - 1}@base")
            cluster.run_command("volume", "clone", f"level{level - 1}@base", f"level{level}")
        with cluster.connect(f"level{level}", "gateway-2") as writer:
            for offset in range(level * BLOCK_SIZE, SIZE_BYTES, STRIDE_BYTES):
                writer.pwrite(make_block("A"), offset)

    with cluster.connect(f"level{ancestor_count}") as reader:
        reader.pread(BLOCK_SIZE, STRIDE_BYTES - BLOCK_SIZE)
        initial_bytes = get_peak_memory(cluster)
        reader.pread(SIZE_BYTES, 0)
    added_bytes = get_peak_memory(cluster) - initial_bytes
    assert added_bytes // MIB <= (2 * SIZE_BYTES + MARGIN_BYTES) // MIB
