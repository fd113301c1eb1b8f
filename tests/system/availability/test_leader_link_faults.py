"""Stalls that depend on the config leader's own links."""
import contextlib
import json
import os
import re
import signal
import ssl
import subprocess
import time
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from harness import CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition, wait_until
from packet_filter import set_filter_rules

STALL_TIMEOUT = 20  # The target with a fault of the leader's link is 3 s.


@pytest.fixture(autouse=True)
def ethernet_mtu(private_namespaces):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)


def make_partition_rules(cluster, node, peers):
    host = cluster.get_node(node)["host"]
    peer_hosts = ", ".join(cluster.get_node(peer)["host"] for peer in peers)
    return [f"ip saddr {host} ip daddr {{ {peer_hosts} }} drop",
            f"ip daddr {host} ip saddr {{ {peer_hosts} }} drop"]


def drop_large_packets(cluster, node):
    host = cluster.get_node(node)["host"]
    set_filter_rules(*(f"ip {field} {host} ip length > 600 drop" for field in ("saddr", "daddr")))


def list_followers(cluster):
    leader = cluster.run_json("status")["config"]["leader"]
    return leader, [node for node in CONFIG_NODES if node.startswith("config") and node != leader]


def is_beside_etcd_leader(cluster, replica):
    node = cluster.get_node(replica)
    config_file = Path(node["config_file"])
    address = re.search(f'etcd_client_address = "({node["host"]}:.*)"', config_file.read_text())[1]
    context = ssl.create_default_context(cafile=config_file.with_name("ca.pem"))
    context.load_cert_chain(*map(config_file.with_name, ("certificate.pem", "private-key.pem")))
    with contextlib.closing(HTTPSConnection(address, context=context)) as connection:
        connection.request("POST", "/v3/maintenance/status", "{}")
        status = json.load(connection.getresponse())
    return status["leader"] == status["header"]["member_id"]


def is_write_acknowledged(client, timeout):
    return client.wait_for_reply(client.start_write(make_block("B"), 0), timeout)


def resume_process(process_id):
    with contextlib.suppress(ProcessLookupError):
        os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize("is_leader_cut", [True, False], ids=["leader_cut", "control_follower_cut"])
def test_server_crash_while_leader_cannot_reach_survivors(start_cluster, is_leader_cut):
    """Both followers reach every server and etcd has a quorum, so the leader must yield."""
    cluster = start_cluster(server_count=6)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    *survivors, crashed_server = cluster.get_chain("v")
    leader, followers = list_followers(cluster)
    set_filter_rules(*make_partition_rules(cluster, leader if is_leader_cut else followers[0],
                                           survivors))
    time.sleep(3)
    client.write_data(make_block("A"), 0)
    cluster.kill(crashed_server)
    assert is_write_acknowledged(client, STALL_TIMEOUT), (
        f"no reply within {STALL_TIMEOUT} s:\n{cluster.explain_volume('v')}")


def move_config_leader(cluster, shares_host_with_etcd_leader):
    for _ in range(20):
        leader = list_followers(cluster)[0]
        if is_beside_etcd_leader(cluster, leader) == shares_host_with_etcd_leader:
            return
        stopped_replicas = [
            node for node in CONFIG_NODES if node.startswith("config")
            and is_beside_etcd_leader(cluster, node) != shares_host_with_etcd_leader]
        cluster.stop(*stopped_replicas)
        wait_until(lambda: cluster.run_process("status").returncode == 0, 30)
        cluster.start(*stopped_replicas)
        require_condition(cluster.wait_for_health(), "not healthy after the election")
    require_condition(False, "the config leader did not move")


@pytest.mark.parametrize("shares_host_with_etcd_leader", [False, True])
def test_server_crash_while_leader_loses_large_packets(start_cluster,
                                                       shares_host_with_etcd_leader):
    """The leader hears every heartbeat, but its commands for many volumes need full packets."""
    cluster = start_cluster(server_count=4)
    move_config_leader(cluster, shares_host_with_etcd_leader)
    cluster.run_command("volume", "create", "v", "--size", "1M", "--count", 60)
    clients = [cluster.connect_client(f"v{index}") for index in range(60)]
    for client in clients:
        client.write_data(make_block("A"), 0)
    leader = list_followers(cluster)[0]
    require_condition(shares_host_with_etcd_leader or not is_beside_etcd_leader(cluster, leader),
                      "an election has changed the layout")
    drop_large_packets(cluster, leader)
    cluster.kill("storage-1")
    cookies = [client.start_write(make_block("B"), 0) for client in clients]
    deadline = time.monotonic() + STALL_TIMEOUT
    for client, cookie in zip(clients, cookies):
        assert client.wait_for_reply(cookie, max(deadline - time.monotonic(), 0.1)), (
            f"no reply within {STALL_TIMEOUT} s")


def drop_large_packets_of_etcd_member(cluster, is_leader):
    drop_large_packets(cluster, next(
        node for node in CONFIG_NODES
        if node.startswith("config") and is_beside_etcd_leader(cluster, node) == is_leader))


@pytest.mark.open_bug
def test_change_is_prompt_when_etcd_leader_starts_to_lose_large_packets(cluster):
    """Every round must be prompt. In a single one, an election of etcd just before the fault may
    avoid the wait."""
    for round_number in range(5):
        drop_large_packets_of_etcd_member(cluster, is_leader=True)
        start_time = time.monotonic()
        cluster.run_process("volume", "create", f"v{round_number}-", "--size", "1M", "--count", 200)
        assert time.monotonic() - start_time < 2
        set_filter_rules()
        require_condition(cluster.wait_for_health(), "not healthy after the fault")


@pytest.mark.parametrize("is_leader", [False, True], ids=["control_follower", "leader"])
def test_change_while_etcd_member_loses_large_packets(cluster, is_leader):
    drop_large_packets_of_etcd_member(cluster, is_leader)
    time.sleep(5)
    result = cluster.run_process("volume", "create", "v", "--size", "1M", "--count", 200)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("is_leader_cut, is_drained", [(True, True), (False, True), (True, False)],
                         ids=["leader_cut", "control_no_cut", "control_no_drain"])
def test_config_outage_during_drain_of_working_chain(start_cluster, is_leader_cut,
                                                     is_drained):
    """All three members serve I/O, but the leader does not hear the tail, so it runs the change of
    a drain itself. A brief pause of the joining server makes the outage fall between seal and
    commit. The members must finish the change."""
    cluster = start_cluster(server_count=4, settings=["failure_timeout=3s"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    *_, tail = chain = cluster.get_chain("v")
    joining_server = next(server["id"] for server in cluster.run_json("server", "list")
                          if server["id"] not in chain)
    process_ids = {node["id"]: node["pid"]
                   for node in cluster.run_json("dev", "ps", "--dir", cluster.directory)}
    if is_leader_cut:
        set_filter_rules(*make_partition_rules(cluster, list_followers(cluster)[0], [tail]))
        require_condition(wait_until(lambda: cluster.run_json("status")["servers"]["unreachable"]
                                     == 1, HEAL_TIMEOUT),
                          f"the leader still hears {tail}")
    client.write_data(make_block("A"), 0)
    require_condition(cluster.get_chain("v") == chain, "the chain changed before the drain")

    cluster.exit_stack.callback(resume_process, process_ids[joining_server])
    os.kill(process_ids[joining_server], signal.SIGSTOP)
    if is_drained:
        cluster.run_command("server", "drain", tail)
    time.sleep(1.2)
    for node in CONFIG_NODES:
        os.kill(process_ids[node], signal.SIGKILL)
    resume_process(process_ids[joining_server])
    set_filter_rules()
    assert is_write_acknowledged(client, STALL_TIMEOUT), (
        f"no reply within {STALL_TIMEOUT} s, although all servers run and are connected")
