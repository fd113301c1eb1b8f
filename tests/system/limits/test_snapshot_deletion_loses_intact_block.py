"""`snapshot delete` makes a block unreadable for good, although one member holds it intact.

Promise: a block that fails its checksum is fetched from another member and only a block that is
damaged on every copy returns EIO.

The head has the only intact copy of a block that was written before a snapshot. Its map page of
the layer above the snapshot is damaged. That page does not have the block, and it is intact on the
other members. While the snapshot exists, each layer is repaired by itself and nothing is lost.
If the snapshot is deleted before the damage is found, the block reads as EIO for good, and `status`
reports it as damaged on every copy.

Cause: in the merged layer the damaged page becomes a lost entry that hides the lower map
(`LayerStack::handle_damaged_page`). The repair learns from another member that the block's last
write has the version that the lower map holds, but `plan_lower_bound` (src/store/install_plan.cc)
only lowers the lost entry to that version. Nothing ever exposes the hidden block again.
"""
import os
import struct
import time

import pytest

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


def flip_bit(store_path, offset):
    with open(store_path, "r+b", buffering=0) as store:
        os.pwrite(store.fileno(), bytes([os.pread(store.fileno(), 1, offset)[0] ^ 1]), offset)


@pytest.mark.open_bug("trigger")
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
