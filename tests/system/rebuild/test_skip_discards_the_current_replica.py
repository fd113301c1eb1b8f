"""A skipped member that returns with the only copy of a write is reported and preserved.

After a power loss, the two others start on copies of their disks that no stamp separates from the
originals. The member has usually not stored the write's commit index.
"""
import pytest

from disk_support import GATEWAYS, lose_power_afterwards, restore_stores, save_stores
from harness import CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import get_status, has_problem, require_server_count, wait_for_stamps
from volume_support import get_data_loss, read_first_character


@pytest.mark.parametrize("is_skipped", [True, False], ids=["skipped", "control"])
def test_write_survives_on_the_missing_member(cluster, is_skipped):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    *old_members, current_member = cluster.get_chain("v")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    wait_for_stamps(cluster)
    with lose_power_afterwards(cluster):
        save_stores(cluster, old_members)
        client.write_data(make_block("B"), 0)
    restore_stores(cluster, old_members)
    cluster.start(*CONFIG_NODES, *old_members, *GATEWAYS)
    advice = f"catena server skip {current_member}"
    require_condition(wait_until(lambda: advice in cluster.run_process("status").stdout,
                                 HEAL_TIMEOUT), f"status lacks {advice=}")
    if is_skipped:
        cluster.try_command("server", "skip", current_member)
    early_character = read_first_character(cluster, "v", timeout=5)

    cluster.start(current_member)
    require_server_count(cluster, 3)
    if is_skipped:
        assert wait_until(lambda: has_problem(get_status(cluster), "replica_preserved"),
                          HEAL_TIMEOUT), cluster.explain_volume("v")
        assert current_member in get_data_loss(cluster, "v")
        cluster.run_command("volume", "salvage", "v", "--server", current_member, "--accept-loss",
                            "--force")
    else:
        assert early_character is None
    require_condition(cluster.wait_for_health(), "not healthy after the member has returned")
    assert read_first_character(cluster, "v") == "B"
