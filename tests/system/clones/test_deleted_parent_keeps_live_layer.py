"""The deletion of a parent frees the data after its last snapshot, also across a chain change.

The parent's head is cut off from the other members when the volume is deleted.
"""
import os

import pytest

from cluster import MIB
from harness import BLOCK_SIZE, make_block, require_condition, wait_until
from packet_filter import end_partition, list_hosts, start_partition
from volume_support import write_volume


def get_parent_bytes(cluster):
    (parent,) = cluster.run_json("volume", "list", "--search", "+deleted")
    return parent["used_bytes"]


@pytest.mark.parametrize("is_head_cut_off", [True, False], ids=["cut_off_head", "control"])
def test_deletion_frees_the_live_layer(cluster, is_head_cut_off):
    cluster.run_command("volume", "create", "base", "--size", "32M")
    write_volume(cluster, "base", make_block("P"))
    cluster.run_command("snapshot", "create", "base@s")
    cluster.run_command("volume", "clone", "base@s", "c")
    write_volume(cluster, "base", os.urandom(16 * MIB), MIB // BLOCK_SIZE)
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", "base").get("owner"), 10),
        "the writer still owns the volume")
    head, *other_members = cluster.get_chain("base")
    if is_head_cut_off:
        start_partition(list_hosts(cluster, head), list_hosts(cluster, *other_members))
    cluster.run_command("volume", "delete", "base")
    end_partition()
    require_condition(cluster.wait_for_health(), "not healthy after the partition")
    assert wait_until(lambda: get_parent_bytes(cluster) < MIB, 25), (
        cluster.run_command("server", "list"))
