"""A flattened clone stays thin if its parent is a clone with a lost block."""
import mmap

import pytest

from clone_support import create_parent
from cluster import MIB
from harness import BLOCK_SIZE, HEAL_TIMEOUT, make_block, require_condition, wait_until

SIZE_BYTES = 32 * MIB
LAST_BLOCK = SIZE_BYTES // BLOCK_SIZE - 1
MARKED_BLOCK = b"the damaged one " * (BLOCK_SIZE // 16)


def damage_marked_block(cluster):
    servers = cluster.get_node_ids("storage")
    cluster.stop(*servers)
    for server in servers:
        with open(cluster.get_store_path(server), "r+b") as file:
            with mmap.mmap(file.fileno(), 0) as store:
                offset = store.find(MARKED_BLOCK)
                require_condition(offset >= 0, f"server={server} lacks the marked block")
                store[offset:offset + 4] = b"####"
    cluster.start()
    require_condition(cluster.wait_for_health(), "not healthy after the restart")


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control"])
def test_flattened_clone_stays_thin(cluster, is_damaged):
    create_parent(cluster, SIZE_BYTES)
    cluster.run_command("volume", "clone", "parent@base", "middle")
    writer = cluster.connect_client("middle")
    writer.write_data(MARKED_BLOCK, LAST_BLOCK)
    writer.close_connection()
    cluster.run_command("snapshot", "create", "middle@base")
    cluster.run_command("volume", "clone", "middle@base", "clone")
    if is_damaged:
        damage_marked_block(cluster)
    guest = cluster.connect_client("clone")
    require_condition((guest.read_data(LAST_BLOCK) is None) == is_damaged,
                      f"the read contradicts is_damaged={is_damaged}")
    guest.write_data(make_block("A"), LAST_BLOCK)

    cluster.run_command("volume", "flatten", "clone")
    require_condition(
        wait_until(lambda: "Parent" not in cluster.run_command("volume", "show", "clone"),
                   HEAL_TIMEOUT), "the flattening has not finished")
    assert cluster.run_json("volume", "show", "clone")["used_bytes"] <= MIB
