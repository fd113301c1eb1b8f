"""A leader that knows its store to be lost gives no answer from it as current."""
import shutil

import pytest
from harness import CONFIG_NODES
from metadata_support import (fill_volume, get_etcd_directories, list_volume_names,
                              rebuild_metadata_store, replace_metadata_store, require_status,
                              save_metadata_store)


@pytest.mark.parametrize("is_store_lost", [False, True], ids=["control", "lost_store"])
def test_listings_are_correct_or_fail(cluster, is_store_lost):
    cluster.run("tenant", "create", "acme", "--quota", "1T")
    cluster.run("credential", "create", "acme-vm", "--tenant", "acme")
    cluster.run("volume", "create", "acme-disk", "--size", "4M", "--tenant", "acme")
    fill_volume(cluster, "acme-disk", "a")
    cluster.wait_for_health()
    if is_store_lost:
        replace_metadata_store(cluster, is_restored=False)
    wrong_answers = []
    for command in ("volume list", "tenant list", "credential list", "tenant usage"):
        result = cluster.run_process(*command.split(), "--json")
        if result.returncode == 0 and "acme" not in result.stdout:
            wrong_answers.append((command, result.stdout[:20], result.stderr))
    result = cluster.run_process("volume", "show", "acme-disk")
    if result.returncode == 1 and "does not exist" in result.stderr:
        wrong_answers.append(("volume show", result.stderr))
    assert not wrong_answers, str(wrong_answers)
    assert cluster.run_process("server", "list").returncode == (3 if is_store_lost else 0)
    assert cluster.try_command("top", "--once")


def test_local_cluster_starts_after_a_loss_of_etcd(cluster):
    cluster.run("volume", "create", "v", "--size", "4M")
    cluster.run("dev", "down", "--dir", cluster.directory)
    for path in get_etcd_directories(cluster).values():
        shutil.rmtree(path)
    assert cluster.try_command("dev", "up", "--dir", cluster.directory)
    assert "catena config rebuild" in cluster.run_command("status")


def test_local_cluster_is_not_bootstrapped_again(cluster):
    cluster.run("dev", "down", "--dir", cluster.directory)
    for node in cluster.run_json("dev", "ps", "--dir", cluster.directory):
        shutil.rmtree(node["data_directory"])
    assert "serves I/O" not in cluster.run_command("dev", "up", "--dir", cluster.directory)
    assert "catena config bootstrap" in cluster.run_command("status")
    cluster.run("config", "bootstrap")
    cluster.run("volume", "create", "v", "--size", "4M")


def list_config_directories(cluster):
    return [node["data_directory"] for node in cluster.run_json("dev", "ps", "--dir",
                                                                cluster.directory)
            if node["id"].startswith("config")]


@pytest.mark.parametrize("is_restored, are_hosts_blank",
                         [(False, False), (True, False), (True, True), (False, True)],
                         ids=["lost", "restored", "restored_on_blank_hosts", "lost_with_hosts"])
def test_listing_is_correct_or_fails_while_no_server_can_reveal_the_loss(cluster, is_restored,
                                                                         are_hosts_blank):
    save_metadata_store(cluster)
    cluster.run("volume", "create", "v", "--size", "4M")
    cluster.kill(*CONFIG_NODES, *cluster.get_node_ids("storage"))
    for node, path in get_etcd_directories(cluster).items():
        shutil.rmtree(path)
        if is_restored:
            shutil.copytree(cluster.directory / f"saved-{node}", path)
    for path in list_config_directories(cluster) if are_hosts_blank else []:
        shutil.rmtree(path)
    cluster.start(*CONFIG_NODES)
    require_status(cluster, bool, "a leader answers")
    assert cluster.run_process("volume", "list").returncode == 3
    assert cluster.run_process("volume", "show", "v").returncode == 3
    assert not cluster.try_command("config", "rebuild")

    cluster.start(*cluster.get_node_ids("storage"))
    require_status(cluster, lambda status: status["config"]["rolled_back"], "config.rolled_back")
    rebuild_metadata_store(cluster)
    assert list_volume_names(cluster) == ["v"]
