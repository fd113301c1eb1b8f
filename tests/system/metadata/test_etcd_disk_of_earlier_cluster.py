"""An etcd disk that predates the last founding must not count as a part of the current history."""
import time
from pathlib import Path

import pytest

from harness import require_condition
import shutil
from harness import CONFIG_NODES
from metadata_support import (ETCD_NODES, get_etcd_directories, get_status, list_names_at_replica,
                              rebuild_metadata_store, replace_metadata_store, require_status,
                              save_metadata_store)

HOST_NODES = ["config-1", "etcd-1"]


@pytest.mark.parametrize("restart_count", [0, 4], ids=["equal_raft_term", "higher_raft_term"])
@pytest.mark.parametrize("is_founded_again", [True, False], ids=["after_rebuild", "control"])
def test_member_on_old_disk_catches_up(cluster, is_founded_again, restart_count):
    cluster.run_command("volume", "create", "old", "--size", "4M")
    for _ in range(restart_count):
        cluster.kill(*ETCD_NODES)
        cluster.start(*ETCD_NODES)
        cluster.run_command("recovery", "resume")
    time.sleep(restart_count * 5)
    save_metadata_store(cluster)
    if is_founded_again:
        replace_metadata_store(cluster, is_restored=False)
        rebuild_metadata_store(cluster)
    cluster.run_command("volume", "delete", "old")
    cluster.run_command("volume", "create", "new", "--size", "4M")
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    time.sleep(0 if restart_count else 5)  # With an equal term, the new log must be the longer one.

    cluster.kill(*HOST_NODES)
    path = get_etcd_directories(cluster)["etcd-1"]
    shutil.rmtree(path)
    shutil.copytree(cluster.directory / "saved-etcd-1", path)
    cluster.run_command("recovery", "resume")  # Waits for the next leader.
    cluster.start(*HOST_NODES)
    assert cluster.wait_for_health(30), cluster.run_process("status").stdout
    leader = get_status(cluster)["config"]["leader"]
    cluster.kill(leader)  # An ordinary restart of the leader.
    time.sleep(2)
    cluster.start(leader)
    answers = set()
    for _ in range(20):
        time.sleep(0.5)
        answers |= {(replica, list_names_at_replica(cluster, replica))
                    for replica in CONFIG_NODES[:3]}

    print(answers, cluster.run_process("status").stdout, cluster.run_process("volume", "list"))
    assert {names for _, names in answers} <= {None, ("new",)}
    assert cluster.wait_for_health(20), "the config service does not recover"
    cluster.run_command("volume", "create", "last", "--size", "4M")


@pytest.mark.parametrize("is_founded_again", [True, False], ids=["runbook", "control"])
def test_directory_that_was_moved_aside_can_be_put_back(cluster, is_founded_again):
    """`catena etcd` must not delete the last copy of the metadata when it is put back, even if its
    member has been replaced. The control puts it back while the other members are stopped."""
    directories = get_etcd_directories(cluster)
    cluster.kill("etcd-3")
    shutil.rmtree(directories["etcd-3"])
    cluster.start("etcd-3")
    cluster.run_command("tenant", "create", "acme", "--quota", "1G")
    time.sleep(3)
    require_condition(cluster.wait_for_health(), "etcd-3 does not rejoin")

    cluster.kill(*ETCD_NODES)
    shutil.rmtree(directories["etcd-1"])
    shutil.rmtree(directories["etcd-2"])
    aside_path = cluster.directory / "aside"
    shutil.move(directories["etcd-3"], aside_path)
    marker_path = Path(directories["etcd-3"]) / "store" / "marker"
    (aside_path / "store" / "marker").touch()
    if is_founded_again:
        cluster.start(*ETCD_NODES)
        require_status(cluster, lambda status: status["config"]["rolled_back"],
                       "config.rolled_back")
        cluster.kill("etcd-3")
        shutil.rmtree(directories["etcd-3"])
    shutil.move(aside_path, directories["etcd-3"])
    cluster.run_process("dev", "start", "--dir", cluster.directory, "etcd-3")
    time.sleep(8)
    assert marker_path.exists(), "the only copy of the quotas, credentials and usage was deleted"


def test_majority_of_current_directories_restores_the_store(cluster):
    """Follows the runbook's CatenaConfigRolledBack after all members have started empty."""
    cluster.run_command("tenant", "create", "acme", "--quota", "1G")
    directories = get_etcd_directories(cluster)
    cluster.kill(*ETCD_NODES)
    for node in ETCD_NODES:
        shutil.move(directories[node], cluster.directory / f"aside-{node}")
    cluster.start(*ETCD_NODES)
    require_status(cluster, lambda status: status["config"]["rolled_back"], "config.rolled_back")

    cluster.kill(*ETCD_NODES)
    for node in ETCD_NODES:
        shutil.rmtree(directories[node])
    for node in ETCD_NODES[1:]:
        shutil.move(cluster.directory / f"aside-{node}", directories[node])
    cluster.run_process("dev", "start", "--dir", cluster.directory, *ETCD_NODES)
    assert cluster.wait_for_health(60), cluster.run_process("status").stdout
    assert "acme" in [tenant["name"] for tenant in cluster.run_json("tenant", "list")]
    cluster.run_command("volume", "create", "v", "--size", "4M", "--tenant", "acme")
