"""An unforced deletion of a parent does not stop clones that its chain still serves.

Two of the three servers are cut off from the config service only, so every chain works but none
can change. If the deletion sealed the third server, nothing could open the parent. The control
deletes with --force, which seals nothing.
"""
import pytest

from clone_support import PARENT_BLOCK
from harness import require_condition
from metadata_support import require_server_count, wait_for_stamps
from packet_filter import list_hosts, start_partition

BLOCKS = [0, 700, 1400]  # Far apart, so that the gateway's cache has only those that were read.


@pytest.mark.parametrize("options", [["--force"], []], ids=["control", "unforced"])
def test_clone_reads_after_deletion_of_its_parent(cluster, options):
    cluster.run_command("volume", "create", "parent", "--size", "8M")
    writer = cluster.connect_client("parent")
    for block in BLOCKS:
        writer.write_data(PARENT_BLOCK, block)
    writer.close_connection()
    cluster.run_command("snapshot", "create", "parent@base")
    cluster.run_command("volume", "clone", "parent@base", "clone")
    reader = cluster.connect_client("clone")
    require_condition(reader.read_data(BLOCKS[0]) == PARENT_BLOCK, "the clone is unreadable")
    wait_for_stamps(cluster)
    start_partition(list_hosts(cluster, "storage-1", "storage-2"), list_hosts(cluster, "config"))
    require_server_count(cluster, 1)
    require_condition(reader.read_data(BLOCKS[1]) == PARENT_BLOCK, "the cut stalls the clone")

    result = cluster.run_process("volume", "delete", "parent", *options)

    has_leader_reply = any(text in result.stderr for text in ("pending: ", "may be attached"))
    require_condition(result.returncode == 0 or has_leader_reply, result.stderr)
    is_readable = reader.read_data(BLOCKS[2]) == PARENT_BLOCK
    assert is_readable, result.stderr + cluster.explain_volume("clone")
