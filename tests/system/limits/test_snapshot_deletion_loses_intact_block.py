"""A block stays readable if a snapshot is deleted above its only intact copy.

The head holds that copy below a damaged map page, which is intact on the other members.
"""
import struct
import time

import pytest

from disk_support import flip_bit
from harness import BLOCK_SIZE, make_block, require_condition, wait_until

SERVERS = ["storage-1", "storage-2", "storage-3"]
MARKED_BLOCK = b"MARK" * (BLOCK_SIZE // 4)
MARKED_BLOCK_NUMBER = 100
UPPER_BLOCK_NUMBER = 5000  # The only block above the snapshot.


def get_areas(store_path):
    """Returns the offsets of the map area and of the data area."""
    with open(store_path, "rb") as store:
        log_blocks, checkpoint_blocks, page_blocks = struct.unpack_from("<3Q", store.read(136), 64)
    map_offset = (1 + log_blocks + 2 * checkpoint_blocks) * BLOCK_SIZE
    return map_offset, map_offset + page_blocks * BLOCK_SIZE


def find_upper_pages(store_path):
    content = store_path.read_bytes()
    return [offset for offset in range(*get_areas(store_path), BLOCK_SIZE)
            if struct.unpack_from("<I", content, offset)[0] == UPPER_BLOCK_NUMBER]


@pytest.mark.parametrize("deletes_snapshot", [False, True], ids=["control", "trigger"])
def test_intact_block_stays_readable(start_cluster, deletes_snapshot):
    cluster = start_cluster(capacity="16M", settings=["recovery.scrub_interval=0"])
    cluster.run_command("volume", "create", "v", "--size", "1G")
    client = cluster.connect_client("v")
    client.write_data(MARKED_BLOCK, MARKED_BLOCK_NUMBER)
    cluster.run_command("snapshot", "create", "v@s")
    client.write_data(make_block("U"), UPPER_BLOCK_NUMBER)
    time.sleep(1)
    paths = [cluster.get_store_path(server) for server in cluster.get_chain("v")]

    # A scrub makes each store write its map pages and a checkpoint.
    cluster.run_command("recovery", "set", "recovery.scrub_interval", "1s")
    require_condition(wait_until(lambda: all(map(find_upper_pages, paths)), 30), "no map page")
    cluster.run_command("recovery", "set", "recovery.scrub_interval", "0")
    time.sleep(2)
    cluster.stop(*SERVERS)
    for offset in find_upper_pages(paths[0]):
        flip_bit(paths[0], offset + 8)
    for path in paths[1:]:
        flip_bit(path, path.read_bytes().index(MARKED_BLOCK, get_areas(path)[1]))
    # The pause keeps the order of events the same in each run.
    cluster.run_command("recovery", "pause")
    cluster.start(*SERVERS)

    if deletes_snapshot:
        cluster.run_command("snapshot", "delete", "v@s")
    cluster.run_command("recovery", "resume")
    time.sleep(5)
    is_readable = wait_until(lambda: client.read_data(MARKED_BLOCK_NUMBER) == MARKED_BLOCK, 30, 1)
    require_condition(MARKED_BLOCK in paths[0].read_bytes(), "the head has lost the block")
    assert is_readable, cluster.run_process("status").stdout
