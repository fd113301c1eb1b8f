"""`volume delete` without --force refuses a volume that a running VM has attached."""
import time

import pytest

from harness import require_condition, wait_until
from packet_filter import list_hosts, start_partition


@pytest.mark.parametrize("is_leader_restarted", [True, False], ids=["new_leader", "control"])
def test_attached_volume_needs_force_during_outage(start_cluster, is_leader_restarted):
    """Attachments are only in the leader's memory. A new leader that hears neither the gateway nor
    a member must not take the volume for detached."""
    cluster = start_cluster(server_count=7)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    cluster.start_vm("v").write_block("A")
    time.sleep(2)
    cluster.kill("gateway-1", *cluster.get_chain("v"))
    if is_leader_restarted:
        leader = cluster.run_json("status")["config"]["leader"]
        cluster.kill(leader)
        cluster.start(leader)
    assert not cluster.try_command("volume", "delete", "v")


def test_volume_needs_force_while_a_gateway_and_its_chain_are_unreachable(start_cluster):
    """A VM can start and write there without the config service."""
    cluster = start_cluster(server_count=6)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    arguments, chain = cluster.get_qemu_arguments("v"), cluster.get_chain("v")
    cluster.start_qemu(arguments).quit_process()
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"], 30),
        "v stays attached")
    isolated_hosts = list_hosts(cluster, "gateway-1", *chain)
    other_hosts = set(list_hosts(cluster, "config", "storage", "gateway")) - set(isolated_hosts)
    start_partition(isolated_hosts, other_hosts)
    cluster.start_qemu(arguments).write_block("A")
    require_condition(wait_until(
        lambda: cluster.get_status()["servers"]["up"] == 3
        and any("gateway-1" in problem["nodes"] for problem in cluster.get_status()["problems"]),
        60), "the leader has not noticed the partition")
    assert not cluster.try_command("volume", "delete", "v")


def test_volume_needs_force_while_only_a_restarted_gateway_knows_its_client(start_cluster):
    cluster = start_cluster(server_count=6)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    arguments = cluster.get_qemu_arguments("v")
    start_partition(list_hosts(cluster, *cluster.get_chain("v")), list_hosts(cluster, "config"))
    require_condition(wait_until(lambda: cluster.get_status()["servers"]["up"] == 3, 60),
                      "the leader has not noticed the partition")
    cluster.start_qemu(arguments).write_block("A")
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    assert not cluster.try_command("volume", "delete", "v")
