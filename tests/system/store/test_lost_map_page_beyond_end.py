"""A map page that is lost on every copy leaves blocks beyond the volume's end readable."""
import mmap
import struct
import time

import pytest

from harness import BLOCK_SIZE, make_block, require_condition

# It exceeds every location and log index, so a search of the store finds only the block number.
LAST_BLOCK = 0xABCDEF
WRITTEN_BLOCK_COUNT = 2048


def find_offsets(store_path, pattern):
    offsets = []
    with open(store_path, "rb") as file, mmap.mmap(file.fileno(), 0,
                                                   access=mmap.ACCESS_READ) as store:
        while (offset := store.find(pattern, offsets[-1] + 1 if offsets else 0)) >= 0:
            offsets.append(offset)
    return offsets


def write_bytes(store_path, offset, data):
    with open(store_path, "r+b") as store:
        store.seek(offset)
        store.write(data)


def damage_map_page(cluster, server, block_number):
    """Changes one bit of the stored `block_number`, at the offset where fsck finds a map page."""
    path, pattern = cluster.get_store_path(server), struct.pack("<I", block_number)
    for offset in find_offsets(path, pattern):
        write_bytes(path, offset, bytes([pattern[0] ^ 1]))
        if (cluster.check_store(server) or {}).get("damaged_pages"):
            return
        write_bytes(path, offset, pattern)
    require_condition(False, f"no map page of {server} contains block_number={block_number}")


@pytest.mark.parametrize("damaged_copy_count", [3, 2], ids=["every_copy", "control"])
def test_resize_after_lost_map_page_adds_readable_blocks(cluster, damaged_copy_count):
    """The last map page is damaged. The guest restores the lost range, and the volume then
    grows."""
    volume_size = (LAST_BLOCK + 1) * BLOCK_SIZE
    first_block = LAST_BLOCK + 1 - WRITTEN_BLOCK_COUNT
    cluster.run_command("volume", "create", "v", "--size", volume_size)
    chain = cluster.get_chain("v")
    client = cluster.connect_client("v")
    client.write_blocks("A", first_block, WRITTEN_BLOCK_COUNT)
    for _ in range(6000):  # These writes cause checkpoints, which store the map pages.
        client.write_data(make_block("B"), 0)
    time.sleep(1)
    cluster.kill(*chain)
    for server in chain[:damaged_copy_count]:
        damage_map_page(cluster, server, LAST_BLOCK)
    cluster.start(*chain)
    client.read_data(LAST_BLOCK)
    client.write_data(make_block("C") * WRITTEN_BLOCK_COUNT, first_block)
    client.close_connection()
    require_condition(cluster.wait_for_health(), f"not healthy:\n{cluster.explain_volume('v')}")

    cluster.run_command("volume", "resize", "v", 2 * volume_size)
    reader = cluster.connect_client("v")
    unreadable_blocks = [block for block in (LAST_BLOCK + 1, LAST_BLOCK + 100000, 2 * LAST_BLOCK)
                         if reader.read_data(block) != bytes(BLOCK_SIZE)]
    time.sleep(2)
    assert unreadable_blocks == [], cluster.run_process("status").stdout
