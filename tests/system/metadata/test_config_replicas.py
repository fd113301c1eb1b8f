"""Faults of config replicas and their etcd members."""

import json
import re
import shutil
import ssl
import urllib.request
from pathlib import Path

import pytest

from admin_api import AdminApi
from cluster import CATENA, STALE_STATUS, run_program, wait_until

pytestmark = pytest.mark.host_environment

ETCD_MEMBERS = ("etcd-1", "etcd-2", "etcd-3")


def get_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def get_data_directory(cluster, node_id):
    return Path(cluster.get_node(node_id)["data_directory"])


def wait_until_etcd_states(cluster, expected):
    wait_until(lambda: [replica["etcd_state"]
                        for replica in cluster.get_status()["config"]["replicas"]] == expected,
               f"the etcd members are {expected}")


def run_stale(cluster, *arguments):
    """Runs a command once. It must print an answer and say that this may be out of date."""
    result = run_program(CATENA, *arguments, env=cluster.environment, check=False)
    assert result.returncode == STALE_STATUS, result
    assert len(result.stderr.splitlines()) == 1 and "may be out of date" in result.stderr
    return result


def test_running_member_without_a_quorum_is_not_reported_as_stopped(cluster):
    cluster.kill("etcd-1", "etcd-2")

    def list_commands():
        output = run_program(CATENA, "status", "--json", env=cluster.environment, check=False)
        return {problem["nodes"][0]: problem["command"]
                for problem in json.loads(output.stdout or "{}").get("problems", [])
                if problem["kind"] == "config_replica"}

    wait_until(lambda: list_commands() == {"etcd-1": "systemctl start catena-etcd@1",
                                           "etcd-2": "systemctl start catena-etcd@2", "etcd-3": ""},
               "status advises starting only the stopped members")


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


def test_paused_etcd_delays_no_read_and_changes_no_leader(cluster):
    cluster.create_volume("disk")
    api = AdminApi(cluster)
    leader_address = api.get_address()
    before = cluster.get_status()["config"]
    cluster.pause(*ETCD_MEMBERS)
    wait_until(lambda: api.send("GET", "/v1/settings", address=leader_address).status == 503,
               "the leader's lease expires")
    response = api.send("PUT", "/v1/tenants/refused", address=leader_address)
    assert (response.status, response.headers["Retry-After"]) == (503, "1")
    assert "1 healthy" in cluster.run("status").stdout  # The followers confirm the leader.
    follower = next(node for node in cluster.get_node_ids("config") if node != before["leader"])
    cluster.kill(follower)
    text = run_stale(cluster, "status").stdout
    cluster.resume(*ETCD_MEMBERS)

    assert "UNCONFIRMED" in text and "1 healthy" in text
    cluster.create_volume("after")
    after = cluster.get_status()["config"]
    assert (after["leader"], after["term"]) == (before["leader"], before["term"])
    assert [tenant["name"] for tenant in cluster.run_json("tenant", "list")] == ["default"]


def test_followers_answer_reads_without_etcd_and_with_a_silent_leader(cluster):
    cluster.run("tenant", "create", "acme")
    cluster.create_volume("disk", "1G", "--tenant", "acme")
    chain = cluster.get_chain("disk")
    api = AdminApi(cluster)
    follower = api.get_address(is_leader=False)
    wait_until(lambda: len(api.send("GET", "/v1/volumes/disk", address=follower,
                                    headers={"Catena-Stale-After-Ms": "0"}
                                    ).parse_json().get("chain", [])) == 3,
               "a follower has the chain")
    cluster.pause(*ETCD_MEMBERS, cluster.get_status()["config"]["leader"])

    def read_json(*arguments):
        return json.loads(run_stale(cluster, *arguments, "--json").stdout)

    assert "UNKNOWN" in run_stale(cluster, "status").stdout
    status = read_json("status")
    assert (status["volumes"]["healthy"], status["volumes"]["unknown"]) == (0, 1)
    assert status["stale_reason"] and status["problems"] and not status["config"]["leader"]
    (volume,) = read_json("volume", "list")
    assert volume["health"] == "unknown"
    assert [member["server"] for member in volume["chain"]] == chain
    assert [server["state"] for server in read_json("server", "list")] == ["unknown"] * 4
    assert read_json("tenant", "list")[0]["provisioned_bytes"] == 1 << 30
    assert run_stale(cluster, "top").stdout == ""
    assert read_json("top")["entries"] == []
    assert "does not exist, but" in run_stale(cluster, "volume", "show", "other").stderr
    assert api.send("GET", "/v1/volumes/disk", address=follower).status in (307, 503)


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
    wait_until(lambda: "lost the leadership" in cluster.read_logs(), "the leader steps down")
    assert 'etcd-1 is in the state "alarm"' in run_stale(cluster, "volume", "list").stderr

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
    assert cluster.run_json("config", "rebuild") == {
        "server_count": 3, "volume_count": 8192, "suspended_credential_count": 0}


@pytest.mark.smoke
def test_lost_store_is_rebuilt_from_the_storage_servers(cluster):
    cluster.create_volume("disk")
    with cluster.connect("disk") as handle:
        handle.pwrite(b"x" * 4096, 0)
    erase_metadata_store(cluster)
    assert "catena config rebuild" in cluster.run("status").stdout

    assert cluster.run_json("config", "rebuild") == {
        "server_count": 4, "volume_count": 1, "suspended_credential_count": 0}
    cluster.wait_until_healthy()
    with cluster.connect("disk") as handle:
        assert handle.pread(4096, 0) == b"x" * 4096
