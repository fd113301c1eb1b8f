"""The config service's reaction to lost servers, disks and metadata, on real processes."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from cluster import MIB, wait_until
from metadata_support import wait_for_stamps
from test_nbd_failures import Writer

pytestmark = pytest.mark.host_environment

DATA_SIZE = 4 * MIB


def write_data(cluster, volume="disk", size=DATA_SIZE):
    data = os.urandom(size)
    with cluster.connect(volume) as handle:
        handle.pwrite(data, 0)
    return data


def read_data(cluster, volume="disk"):
    with cluster.connect(volume) as handle:
        return bytes(handle.pread(DATA_SIZE, 0))


def get_data_directory(cluster, node_id):
    return Path(cluster.get_node(node_id)["data_directory"])


def save_data_directories(cluster, node_ids, backup_directory):
    for node_id in node_ids:
        shutil.copytree(get_data_directory(cluster, node_id), backup_directory / node_id)


def restore_data_directories(cluster, node_ids, backup_directory):
    for node_id in node_ids:
        shutil.rmtree(get_data_directory(cluster, node_id))
        shutil.move(backup_directory / node_id, get_data_directory(cluster, node_id))


def wait_until_used_bytes(cluster, expected):
    wait_until(lambda: cluster.get_status()["space"]["used_bytes"] == expected,
               f"used_bytes is {expected}")


def assert_only_copy_serves(cluster, server, expected):
    """Removes the other members, so that `server` alone must hold `expected`."""
    others = [member for member in cluster.get_chain("disk") if member != server]
    assert len(others) == 2
    cluster.kill(*others)
    assert read_data(cluster) == expected


def start_read(cluster):
    return subprocess.Popen(["qemu-io", "-r", "-f", "raw", "-c", "read 0 4k",
                             cluster.get_nbd_uri("disk")], stdout=subprocess.DEVNULL)


def wait_for_suggested_command(cluster):
    return wait_until(lambda: cluster.run_json("volume", "explain", "disk")["command"],
                      "the explanation names a command")


@pytest.mark.parametrize("member_index", [0, 1, 2])
def test_returning_server_copies_only_what_it_missed(cluster, member_index):
    cluster.create_volume("disk")
    data = write_data(cluster)
    server = cluster.get_chain("disk")[member_index]
    cluster.kill(server)
    missed = write_data(cluster, size=MIB // 4)
    assert server not in cluster.get_chain("disk")
    cluster.start(server)
    cluster.wait_until_healthy()

    recovery = cluster.get_status()["recovery"]
    assert recovery["new_copies_started"] == 0
    assert recovery["copied_bytes"] == len(missed)
    assert_only_copy_serves(cluster, server, missed + data[len(missed):])


def test_restarted_member_of_an_idle_volume_stays_in_its_chain(cluster):
    cluster.create_volume("disk")
    write_data(cluster)
    # After a slow write, the leader counts the volume as stalled for kStallReportLifetime (1.5 s).
    time.sleep(2)
    before = cluster.run_json("volume", "show", "disk")
    chain = cluster.get_chain("disk")
    cluster.kill(chain[0])
    cluster.start(chain[0])
    wait_until(lambda: cluster.run_json("volume", "show", "disk")["epoch"] > before["epoch"],
               "the chain has a new epoch")
    cluster.wait_until_healthy()
    assert cluster.get_chain("disk") == chain
    assert cluster.get_status()["recovery"]["copied_bytes"] == 0


def test_stopping_server_leaves_the_chain_of_an_attached_volume_first(cluster):
    cluster.create_volume("disk")
    server = cluster.get_chain("disk")[0]
    with cluster.connect("disk"):
        wait_until(lambda: cluster.run_json("volume", "show", "disk")["attached_gateways"],
                   "the volume is attached")
        cluster.stop(server)
        wait_until(lambda: server not in cluster.get_chain("disk"), "the server has left the chain")


@pytest.mark.smoke
def test_removed_server_is_replaced_and_its_replica_is_deleted_when_it_is_readmitted(cluster):
    cluster.create_volume("disk")
    data = write_data(cluster)
    chain = cluster.get_chain("disk")
    cluster.kill(chain[1])
    cluster.run("server", "remove", chain[1])
    cluster.wait_until_healthy()
    (replacement,) = set(cluster.get_chain("disk")) - set(chain)
    assert cluster.get_status()["recovery"]["new_copies_started"] == 1

    cluster.start(chain[1])
    cluster.run("server", "add", chain[1])
    wait_until(lambda: cluster.get_status()["servers"]["up"] == 4, "the server is readmitted")
    cluster.wait_until_healthy()
    wait_until_used_bytes(cluster, 3 * DATA_SIZE)
    assert_only_copy_serves(cluster, replacement, data)


def test_single_survivor_gets_a_temporary_member_that_is_deleted_after_the_heal(cluster):
    cluster.create_volume("disk")
    data = write_data(cluster)
    chain = cluster.get_chain("disk")
    cluster.kill(*chain[:2])
    missed = write_data(cluster, size=MIB)
    members = cluster.run_json("volume", "show", "disk")["chain"]
    assert [(member["state"], member["temporary"]) for member in members] == [
        ("full", False), ("partial", True)]

    cluster.start(*chain[:2])
    cluster.wait_until_healthy()
    assert set(cluster.get_chain("disk")) == set(chain)
    assert cluster.get_status()["recovery"]["new_copies_started"] == 0
    wait_until_used_bytes(cluster, 3 * DATA_SIZE)
    assert_only_copy_serves(cluster, chain[0], missed + data[len(missed):])


def test_lone_server_on_an_old_disk_serves_nothing_until_it_has_caught_up(cluster, work_directory):
    cluster.create_volume("disk")
    write_data(cluster)
    chain = cluster.get_chain("disk")
    cluster.pause(chain[0])
    save_data_directories(cluster, chain[:1], work_directory)
    cluster.resume(chain[0])
    data = write_data(cluster)
    cluster.wait_until_healthy()
    cluster.kill(*chain)
    restore_data_directories(cluster, chain[:1], work_directory)
    cluster.start(chain[0])

    with start_read(cluster) as read:
        try:
            wait_until(lambda: cluster.get_status()["problems"], "status reports the stall")
            assert read.poll() is None
        finally:
            cluster.start(*chain[1:])
    assert read.returncode == 0
    cluster.wait_until_healthy()
    assert_only_copy_serves(cluster, chain[0], data)


def test_server_on_an_empty_disk_is_no_witness(cluster):
    cluster.create_volume("disk")
    data = write_data(cluster)
    chain = cluster.get_chain("disk")
    wait_for_stamps(cluster)
    cluster.kill(*chain)
    shutil.rmtree(get_data_directory(cluster, chain[0]))
    cluster.start(*chain[:2])
    # Until both have registered, the correct advice is to start them.
    wait_until(lambda: cluster.get_status()["servers"]["up"] == 3, "both servers have registered")

    with start_read(cluster) as read:
        try:
            assert wait_for_suggested_command(cluster) == f"catena volume confirm disk {chain[1]}"
            assert read.poll() is None
            assert chain[0] in cluster.run_failing("volume", "confirm", "disk", chain[0])
        finally:
            cluster.run("volume", "confirm", "disk", chain[1])
    assert read.returncode == 0
    assert read_data(cluster) == data
    cluster.start(chain[2])
    cluster.wait_until_healthy()
    wait_until_used_bytes(cluster, 3 * DATA_SIZE)


def test_deleted_volume_is_reclaimed_from_a_server_that_was_down(cluster):
    cluster.create_volume("disk")
    write_data(cluster)
    server = cluster.get_chain("disk")[0]
    cluster.kill(server)
    cluster.run("volume", "delete", "disk")
    cluster.create_volume("disk")
    assert read_data(cluster) == bytes(DATA_SIZE)
    cluster.kill(cluster.get_status()["config"]["leader"])
    cluster.start()
    wait_until(lambda: cluster.get_status()["servers"]["up"] == 4, "every server is up")
    wait_until(lambda: cluster.get_status()["volumes"]["pending_deletions"] == 0,
               "every replica is deleted")
    wait_until_used_bytes(cluster, 0)


def test_io_continues_through_a_config_outage_and_a_failure_is_repaired_after_it(cluster):
    writer = Writer(cluster.create_volume("disk"))
    chain = cluster.get_chain("disk")
    config_nodes = cluster.get_node_ids("config") + cluster.get_node_ids("etcd")
    cluster.kill(*config_nodes)
    writer.wait_for_writes(2000)
    cluster.kill(chain[1])
    cluster.start(*config_nodes)
    writer.wait_for_writes()
    writer.verify_volume(cluster, "disk")


def test_rolled_back_store_changes_nothing_until_it_is_rebuilt(cluster, work_directory):
    etcd_nodes = cluster.get_node_ids("etcd")
    config_nodes = cluster.get_node_ids("config") + etcd_nodes
    cluster.create_volume("deleted")
    cluster.create_volume("moved")
    cluster.kill(*config_nodes)
    save_data_directories(cluster, etcd_nodes, work_directory)
    cluster.start(*config_nodes)

    cluster.run("volume", "delete", "deleted")
    cluster.create_volume("disk")
    data = write_data(cluster)
    dropped_server = cluster.get_chain("moved")[0]
    cluster.kill(dropped_server)
    moved_data = write_data(cluster, "moved")
    cluster.start(dropped_server)
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_status()["volumes"]["pending_deletions"] == 0,
               "the deleted volume is gone")

    cluster.kill()
    restore_data_directories(cluster, etcd_nodes, work_directory)
    cluster.start()
    wait_until(lambda: cluster.get_status()["config"]["rolled_back"], "the rollback is detected")
    assert "catena config rebuild" in cluster.run_failing("volume", "delete", "moved")

    cluster.run("config", "rebuild")
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["disk", "moved"]
    assert read_data(cluster) == data
    assert read_data(cluster, "moved") == moved_data
    cluster.wait_until_healthy()
    assert "needs no rebuild" in cluster.run_failing("config", "rebuild")
