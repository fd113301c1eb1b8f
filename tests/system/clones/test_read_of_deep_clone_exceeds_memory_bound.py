"""A read of a clone with 8 ancestors takes over 8 times its reservation in the gateway.

Promise (docs/nbd.md, Memory): reads of clones can take twice their reservation.

What goes wrong: if each ancestor has one block in every 256 KiB, a read of 32 MiB takes about 270
MiB until its reply is sent. A tenant can build such clones itself, and the budget admits 184 MiB of
reservations for each thread.

Cause: a server's reply has the whole range, with zeroes for the inherited blocks.
ViewReader::add_inherited_data (src/gateway/view_reader.cc) keeps slices of it, and so the whole
buffer, at every level.
"""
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


@pytest.mark.open_bug("8_ancestors")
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
