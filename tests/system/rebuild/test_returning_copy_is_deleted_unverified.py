"""A returning server keeps its former copy until the members' blocks have been read again.

While its delete order waits, a block goes bad on all members.
"""
import time

import nbd
import pytest

from disk_support import MARKED_BLOCK, damage_marked_block
from harness import BLOCK_SIZE, HEAL_TIMEOUT, make_block, require_condition, wait_until


@pytest.mark.parametrize("is_damage_known", [False, True], ids=["unnoticed", "control"])
def test_former_member_supplies_the_block(start_cluster, is_damage_known):
    cluster = start_cluster(server_count=4, settings=["recovery.replace_delay=2s"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_data(MARKED_BLOCK, 0)
    time.sleep(1)
    former_member = cluster.get_chain("v")[-1]
    cluster.kill(former_member)
    client.write_data(make_block("A"), 100)

    def has_delete_order():
        volume = cluster.run_json("volume", "show", "v")
        return not volume["retained"] and len(volume["chain"]) == 3 and all(
            member["server"] != former_member for member in volume["chain"])

    require_condition(wait_until(has_delete_order, HEAL_TIMEOUT), "the tail was not replaced")
    time.sleep(2)
    damage_marked_block(cluster, cluster.get_chain("v"))
    if is_damage_known:
        client.wait_for_reply(client.handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0), 3)
        time.sleep(3)
    cluster.start(former_member)
    time.sleep(5)
    is_block_correct = cluster.connect_client("v").read_data(0) == MARKED_BLOCK
    assert is_block_correct, cluster.run_process("status").stdout
