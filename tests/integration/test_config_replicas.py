"""Faults of config replicas and their etcd members."""

import json
import re
import shutil
import ssl
import urllib.request
from pathlib import Path

import pytest

from admin_api import AdminApi
from cluster import wait_until

ETCD_MEMBERS = ("etcd-1", "etcd-2", "etcd-3")


def get_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def get_data_directory(cluster, node_id):
    return Path(cluster.get_node(node_id)["data_directory"])


def wait_until_etcd_states(cluster, expected):
    wait_until(lambda: [replica["etcd_state"]
                        for replica in cluster.get_status()["config"]["replicas"]] == expected,
               f"the etcd members are {expected}")


def stop_third_member(cluster):
    cluster.kill("etcd-3")
    wait_until_etcd_states(cluster, ["voter", "voter", "unavailable"])


def assert_third_member_completes_a_quorum(cluster, volume_names):
    wait_until_etcd_states(cluster, ["voter"] * 3)
    cluster.kill("etcd-1")
    cluster.create_volume("last")
    cluster.kill(*cluster.get_node_ids("config"))
    cluster.start(*cluster.get_node_ids("config"))
    assert get_volume_names(cluster) == sorted([*volume_names, "last"])


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_commands_work_after_the_leader_and_its_etcd_member_fail(cluster, fault):
    cluster.create_volume("before")
    leader = cluster.get_status()["config"]["leader"]
    nodes = (leader, leader.replace("config", "etcd"))
    getattr(cluster, fault)(*nodes)
    cluster.create_volume("after")
    assert cluster.get_status()["config"]["leader"] != leader
    wait_until(lambda: f"{leader} is unreachable" in cluster.run("status").stdout,
               "status names the failed replica")

    (cluster.start if fault == "kill" else cluster.resume)(*nodes)
    wait_until(lambda: not cluster.get_status()["problems"], "status shows no problem")
    assert get_volume_names(cluster) == ["after", "before"]


def test_resumed_leader_does_not_answer_without_its_successors_changes(cluster):
    api = AdminApi(cluster)
    leader = cluster.get_status()["config"]["leader"]
    connection = api.connect()
    connection.connect()
    cluster.pause(leader)
    cluster.create_volume("disk")
    # Without a quorum the old leader cannot learn that it was replaced.
    cluster.kill(*ETCD_MEMBERS)
    connection.request("GET", "/v1/volumes/disk", headers={"Authorization": f"Bearer {api.token}"})
    cluster.resume(leader)
    assert connection.getresponse().status in (307, 503)


def test_member_with_an_empty_disk_is_replaced(cluster):
    cluster.create_volume("disk")
    stop_third_member(cluster)
    shutil.rmtree(get_data_directory(cluster, "etcd-3"))
    cluster.start("etcd-3")
    assert_third_member_completes_a_quorum(cluster, ["disk"])


@pytest.mark.parametrize("is_replaced_since", [False, True])
def test_member_with_an_old_disk_catches_up(cluster, work_directory, is_replaced_since):
    directory = get_data_directory(cluster, "etcd-3")
    stop_third_member(cluster)
    (shutil.move if is_replaced_since else shutil.copytree)(directory, work_directory / "old")
    cluster.start("etcd-3")
    wait_until_etcd_states(cluster, ["voter"] * 3)
    cluster.create_volume("disk")

    stop_third_member(cluster)
    shutil.rmtree(directory)
    shutil.move(work_directory / "old", directory)
    cluster.start("etcd-3")
    assert_third_member_completes_a_quorum(cluster, ["disk"])


def test_empty_members_form_no_cluster_while_one_with_data_is_down(cluster):
    cluster.create_volume("disk")
    wait_until_etcd_states(cluster, ["voter"] * 3)
    cluster.kill(*ETCD_MEMBERS)
    for member in ETCD_MEMBERS[1:]:
        shutil.rmtree(get_data_directory(cluster, member))
    cluster.start(*ETCD_MEMBERS[1:])
    for member in ETCD_MEMBERS[1:]:
        log_file = cluster.directory / "logs" / f"{member}.log"
        wait_until(lambda: "waits for the others" in log_file.read_text(), f"{member} waits")
        assert not (get_data_directory(cluster, member) / "store").exists()


def call_etcd(cluster, path, request):
    config_file = Path(cluster.get_node("config-1")["config_file"])
    address = re.search(r'etcd_client_address = "(.*)"', config_file.read_text())[1]
    context = ssl.create_default_context(cafile=config_file.with_name("ca.pem"))
    context.load_cert_chain(config_file.with_name("certificate.pem"),
                            config_file.with_name("private-key.pem"))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    with opener.open(f"https://{address}/v3/{path}", json.dumps(request).encode()) as response:
        return json.load(response)


def test_quota_alarm_is_named_although_it_leaves_no_leader(cluster):
    member_id = call_etcd(cluster, "maintenance/status", {})["header"]["member_id"]
    alarm = {"memberID": member_id, "alarm": "NOSPACE"}
    call_etcd(cluster, "maintenance/alarm", {"action": "ACTIVATE", **alarm})
    wait_until(lambda: any("database space exceeded" in line and "cannot campaign" in line
                           for line in cluster.read_logs().splitlines()), "the cause is logged")
    assert 'etcd-1 is in the state "alarm"' in cluster.run_failing("volume", "list")

    call_etcd(cluster, "maintenance/alarm", {"action": "DEACTIVATE", **alarm})
    cluster.create_volume("disk")


def erase_metadata_store(cluster):
    cluster.kill(*ETCD_MEMBERS)
    for member in ETCD_MEMBERS:
        shutil.rmtree(get_data_directory(cluster, member))
    cluster.start(*ETCD_MEMBERS)
    wait_until(lambda: cluster.get_status()["config"]["rolled_back"], "the loss is detected")


def test_rebuild_works_with_the_most_replicas_and_the_longest_names(make_cluster):
    cluster = make_cluster(servers=3, capacity="6G", settings={"storage.sparse_file": "true"})
    tenant = "t" * 128
    cluster.run("tenant", "create", tenant)
    assert "replica limit" in cluster.run_failing(
        "volume", "create", "v" * 123, "--size", "1M", "--tenant", tenant, "--count", 21000)
    cluster.wait_until_healthy()
    erase_metadata_store(cluster)
    assert cluster.run_json("config", "rebuild") == {"server_count": 3, "volume_count": 8192}


def test_lost_store_is_rebuilt_from_the_storage_servers(cluster):
    cluster.create_volume("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(b"x" * 4096, 0)
    erase_metadata_store(cluster)
    assert "catena config rebuild" in cluster.run("status").stdout

    assert cluster.run_json("config", "rebuild") == {"server_count": 4, "volume_count": 1}
    cluster.wait_until_healthy()
    with cluster.connect("disk") as handle:
        assert handle.pread(4096, 0) == b"x" * 4096
