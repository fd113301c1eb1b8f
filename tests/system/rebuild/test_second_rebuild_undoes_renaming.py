"""A second `config rebuild` keeps a renaming or a deletion that followed the forced one."""
import pytest

from harness import CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import (list_volume_names, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, require_status)

COMMANDS = {"rename": ["volume", "rename", "old", "new"],
            "delete": ["volume", "delete", "old", "--force"]}


@pytest.mark.parametrize("command, is_between_rebuilds",
                         [("rename", True), ("delete", True), ("rename", False), ("delete", False)],
                         ids=["rename", "delete", "control_rename", "control_delete"])
def test_old_name_stays_unlisted(start_cluster, command, is_between_rebuilds):
    cluster = start_cluster(server_count=5, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "old", "--size", "1M")
    cluster.run_command("snapshot", "create", "old@s")
    cluster.run_command("volume", "clone", "old@s", "c")
    client = cluster.connect_client("old")
    former_member, *latest_members = cluster.get_chain("old")
    cluster.kill(former_member)
    client.write_data(make_block("A"), 0)
    client.close_connection()
    cluster.kill(*latest_members, *CONFIG_NODES)
    replace_metadata_store(cluster, is_restored=False)
    cluster.start(former_member)
    require_server_count(cluster, 3)
    rebuild_metadata_store(cluster, "--force")
    require_condition(sorted(list_volume_names(cluster)) == ["c", "old"], "a volume is missing")

    def run_change():
        cluster.try_command(*COMMANDS[command])  # A deletion is committed, and reports a wait.
        return "old" not in list_volume_names(cluster)

    if is_between_rebuilds:
        require_condition(wait_until(run_change, HEAL_TIMEOUT), f"{command=} has no effect")
    cluster.start(*latest_members)
    require_server_count(cluster, 5)
    require_status(cluster, lambda status: "config rebuild" in str(status["problems"]),
                   "status asks for a second rebuild")
    rebuild_metadata_store(cluster)
    require_condition(cluster.wait_for_health(), "not healthy after the second rebuild")
    if not is_between_rebuilds:
        require_condition(wait_until(run_change, HEAL_TIMEOUT), f"{command=} has no effect")
    assert "old" not in list_volume_names(cluster)
