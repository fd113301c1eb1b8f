"""A write that waits for the owner, while the volume or the cluster changes."""
import re
import signal
from pathlib import Path

import pytest

from cluster import wait_until
from harness import CONFIG_NODES, HEAL_TIMEOUT, IO_TIMEOUT
from ownership_support import (HOLD_TIMEOUT, assert_owner_unaffected, assert_write_refused,
                               create_volume, restart_gateway, start_reader, start_writer,
                               wait_until_held)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(server_count=6)
    create_volume(cluster)
    return cluster


def start_held_write(cluster, gateway):
    machine = start_reader(cluster, gateway=gateway)
    machine.start_write("H")
    wait_until_held(cluster, gateway)
    return machine


def restart_nodes(cluster, *node_ids):
    cluster.kill(*node_ids)
    cluster.start(*node_ids)


def move_chain(cluster):
    for server in cluster.get_chain("v"):
        cluster.run_command("server", "drain", server, "--wait")


def change_thread_count(cluster):
    for gateway in cluster.ps("gateway"):
        path = Path(gateway["config_file"])
        text, count = re.subn(r"(?m)^thread_count = \d+", "thread_count = 3", path.read_text())
        assert count == 1
        path.write_text(text)
    restart_nodes(cluster, "gateway-1", "gateway-2")


EVENTS = {
    "gateway_restarts": lambda cluster: restart_nodes(cluster, "gateway-1", "gateway-2"),
    "thread_count": change_thread_count,
    "server_restarts": lambda cluster: restart_nodes(cluster, *cluster.get_chain("v")),
    "moved_chain": move_chain,
    "config_outage": lambda cluster: cluster.kill(*CONFIG_NODES),
    "resize": lambda cluster: cluster.run_command("volume", "resize", "v", "--size", "32M",
                                                  "--reconnect")}


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
@pytest.mark.parametrize("ending", ["owner_writes", "owner_is_killed"])
@pytest.mark.parametrize("event", EVENTS)
def test_held_write_outlasts_an_event(cluster, event, ending, gateway):
    owner = start_writer(cluster, "N")
    second_vm = start_held_write(cluster, gateway)
    EVENTS[event](cluster)
    if ending == "owner_writes":
        assert_owner_unaffected(owner)
        assert_write_refused(second_vm)
    else:
        owner.kill_process()
        assert second_vm.wait_for_write(HEAL_TIMEOUT), second_vm.output
        assert second_vm.read_character() == "H"


@pytest.mark.parametrize(("command", "error"), [
    (("delete", "v", "--force"), "Input/output error"),
    (("update", "v", "--read-only"), "Operation not permitted")], ids=["delete", "read_only"])
def test_held_write_fails_with_its_volume(cluster, command, error):
    start_writer(cluster, "N")
    second_vm = start_held_write(cluster, "gateway-2")
    cluster.run_command("volume", *command)
    assert second_vm.wait_for_prompt(IO_TIMEOUT) and error in second_vm.output
    wait_until_held(cluster, "gateway-2", client_count=0)


def test_stopped_owner_keeps_the_volume_through_a_move_of_its_chain(cluster):
    owner = start_writer(cluster, "N")
    owner.process.send_signal(signal.SIGSTOP)
    restart_gateway(cluster)
    move_chain(cluster)
    assert_write_refused(start_held_write(cluster, "gateway-2"), HOLD_TIMEOUT)
    owner.process.send_signal(signal.SIGCONT)
    assert_owner_unaffected(owner)


def test_status_names_the_owner_that_a_write_waits_for(cluster):
    owner = start_writer(cluster, "N")
    start_held_write(cluster, "gateway-2")
    for command in (["status"], ["volume", "explain", "v"]):
        wait_until(lambda: f"pid {owner.process.pid}" in cluster.run_command(*command),
                   f"{command} names the owner", timeout=IO_TIMEOUT)
