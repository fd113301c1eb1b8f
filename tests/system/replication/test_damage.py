"""Media damage in the store files of several servers."""

import json
import os
import struct
from pathlib import Path

import nbd
import pytest

from cluster import KIB, wait_until

pytestmark = pytest.mark.host_environment

BLOCK_SIZE = 4 * KIB


def get_store_path(cluster, server):
    return Path(cluster.get_node(server)["data_directory"]) / "store"


def find_offsets(store_path, pattern):
    offsets = []
    store = store_path.read_bytes()  # mmap.find of Python 3.11.2 can read past the mapping.
    while (offset := store.find(pattern, offsets[-1] + 1 if offsets else 0)) >= 0:
        offsets.append(offset)
    return offsets


def write_byte(store_path, offset, value):
    with open(store_path, "r+b") as store:
        store.seek(offset)
        store.write(bytes([value]))
        store.flush()
        os.fsync(store.fileno())


def check_store(cluster, server):
    output = cluster.run("fsck", "--json", get_store_path(cluster, server), check=False).stdout
    return json.loads(output)[0]


def write_settled_blocks(cluster, volume, block_count):
    """Writes random blocks in one request, which the stores write straight to their data areas."""
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(block_count)]
    with cluster.connect(volume) as handle:
        handle.pwrite(b"".join(blocks), 0)
        # Every member has committed a write, and confirmed its log group, before a later read of it
        # and a later write complete.
        handle.pread(BLOCK_SIZE, 0)
        for _ in range(2):
            handle.pwrite(bytes(BLOCK_SIZE), block_count * BLOCK_SIZE)
    return blocks


def damage_data_block(cluster, server, block):
    """Changes one bit in every stored copy of the content `block`."""
    path = get_store_path(cluster, server)
    for offset in wait_until(lambda: find_offsets(path, block), f"{server} has stored the block"):
        write_byte(path, offset, block[0] ^ 1)


def damage_map_page(cluster, server, block_number):
    """Changes one bit of the stored `block_number`, at the offset where fsck finds a map page."""
    path, pattern = get_store_path(cluster, server), struct.pack("<I", block_number)
    for offset in find_offsets(path, pattern):
        write_byte(path, offset, pattern[0] ^ 1)
        if check_store(cluster, server).get("damaged_pages"):
            return
        write_byte(path, offset, pattern[0])
    pytest.fail(f"no map page of {server} contains block_number={block_number}")


def lose_server_and_damage_survivors(cluster):
    """Creates volume v, removes its tail, and damages block 5 on both remaining members."""
    cluster.create_volume("v", "16M")
    blocks = write_settled_blocks(cluster, "v", 256)
    *survivors, lost_server = cluster.get_chain("v")
    cluster.kill(lost_server)
    for server in survivors:
        damage_data_block(cluster, server, blocks[5])
    # A scrub may have reported the damage by now, and the removal then gives up a known last copy.
    cluster.run("server", "remove", lost_server, "--force")
    return blocks


def test_volume_survives_one_damaged_map_page_on_each_survivor(make_cluster):
    cluster = make_cluster(servers=4, racks=4)
    cluster.create_volume("v", "64G")
    # These block numbers exceed every location and log index, so a search finds only them.
    first_block, block_count = 0xABC000, 2048
    content = os.urandom(block_count * BLOCK_SIZE)
    *survivors, lost_server = cluster.get_chain("v")
    with cluster.connect("v") as handle:
        handle.pwrite(content, first_block * BLOCK_SIZE)
        for _ in range(3000):  # These writes cause checkpoints, which store the map pages.
            handle.pwrite(b"A" * BLOCK_SIZE, 0)
    cluster.kill(*survivors, lost_server)
    damage_map_page(cluster, survivors[0], first_block + 500)
    damage_map_page(cluster, survivors[1], first_block + 1500)
    cluster.start(*survivors)
    cluster.run("server", "remove", lost_server)
    with cluster.connect("v") as handle:  # Waits for the chain to resume.
        cluster.wait_until_healthy()
        assert handle.pread(len(content), first_block * BLOCK_SIZE) == content
    wait_until(lambda: cluster.get_status()["volumes"]["with_damaged_copies"] == 0,
               "every member is repaired")
    assert cluster.run_json("volume", "show", "v")["lost_ranges"] == []


def test_block_damaged_on_every_copy_is_copied_reported_and_overwritten(make_cluster):
    cluster = make_cluster(servers=4, racks=4)
    blocks = lose_server_and_damage_survivors(cluster)
    wait_until(lambda: cluster.get_status()["volumes"]["with_lost_blocks"] == 1
               and cluster.run_json("volume", "show", "v")["copy_count"] == 3,
               "the volume has three copies and a lost block")
    assert cluster.run_json("volume", "show", "v")["lost_ranges"] == [
        {"offset": 5 * BLOCK_SIZE, "length": BLOCK_SIZE}]
    for command in (("status",), ("volume", "explain", "v")):
        assert f"at offset {5 * BLOCK_SIZE}" in cluster.run(*command).stdout
    assert "DATA LOST" in cluster.run("status").stdout
    with cluster.connect("v") as handle:
        assert handle.pread(5 * BLOCK_SIZE, 0) == b"".join(blocks[:5])
        assert handle.pread(250 * BLOCK_SIZE, 6 * BLOCK_SIZE) == b"".join(blocks[6:])
        with pytest.raises(nbd.Error, match="EIO"):
            handle.pread(BLOCK_SIZE, 5 * BLOCK_SIZE)
        handle.pwrite(blocks[5], 5 * BLOCK_SIZE)
        assert handle.pread(BLOCK_SIZE, 5 * BLOCK_SIZE) == blocks[5]
    wait_until(lambda: cluster.get_status()["volumes"]["with_damaged_copies"] == 0,
               "no damage is reported")


def test_fsck_fails_for_a_store_with_a_lost_range(make_cluster):
    cluster = make_cluster(servers=4, racks=4)
    lose_server_and_damage_survivors(cluster)
    wait_until(lambda: cluster.run_json("volume", "show", "v")["copy_count"] == 3
               and cluster.get_status()["volumes"]["with_lost_blocks"] == 1,
               "the lost block is copied")
    chain = cluster.get_chain("v")
    cluster.down()
    reports = [check_store(cluster, server) for server in chain]
    assert [report["clean"] for report in reports] == [False] * 3
    assert any(report["lost_ranges"] == 1 and report["damaged_blocks"] == 0 for report in reports)


def test_scrub_continues_despite_block_damaged_on_every_copy(make_cluster):
    cluster = make_cluster(servers=4, racks=4, settings={"recovery.scrub_interval": "2s"})
    blocks = lose_server_and_damage_survivors(cluster)
    cluster.create_volume("other", "16M")
    other_blocks = write_settled_blocks(cluster, "other", 32)
    cluster.wait_until_healthy()
    # The block of v follows the one that no copy has.
    damaged_copies = [(cluster.get_chain("v")[0], blocks[200]),
                      (cluster.get_chain("other")[0], other_blocks[1])]
    for server, block in damaged_copies:
        damage_data_block(cluster, server, block)
    for server, block in damaged_copies:
        path = get_store_path(cluster, server)
        wait_until(lambda: find_offsets(path, block), f"the scrub has repaired {server}")
