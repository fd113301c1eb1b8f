"""Sessions rank by when their clients connected, also after a restart or a failover."""
import time

import pytest

from harness import CONFIG_NODES, require_condition
from packet_filter import end_partition, list_hosts, start_partition


def test_later_vm_stays_newer_through_gateway_restart_in_partition(cluster):
    cluster.run_command("volume", "create", "v", "--size", "1M", "--count", 8)
    arguments = [cluster.get_qemu_arguments(f"v{index}") for index in range(8)]
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "storage"))
    older_machines = [cluster.start_qemu(item) for item in arguments]
    later_machines = [cluster.start_qemu(item) for item in arguments]
    time.sleep(1)
    cluster.stop("gateway-1")
    end_partition()
    cluster.start("gateway-1")
    assert {(later.try_write("B"), older.try_write("X"))
            for older, later in zip(older_machines, later_machines)} == {(True, False)}


def test_vm_that_starts_in_failover_writes_beside_older_reader(start_cluster):
    cluster = start_cluster(4)
    cluster.run_command("volume", "create", "v", "--size", "16M")
    arguments = cluster.get_qemu_arguments("v")
    cluster.start_qemu(arguments).quit_process()
    time.sleep(1)
    # The leader must not hear of the reader's session, or it would tell gateway-1.
    start_partition(list_hosts(cluster, "config"), list_hosts(cluster, "storage"))
    cluster.connect_client("v", "gateway-2").read_data(0)
    time.sleep(2)
    head = cluster.get_chain("v")[0]
    # The leader confirms the name, but the session reaches the chain only after the failover.
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "storage"))
    machine = cluster.start_qemu(arguments)
    cluster.kill(*CONFIG_NODES[:3], head)
    end_partition()
    cluster.start(*CONFIG_NODES[:3])
    assert machine.try_write("A"), machine.output


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_vm_whose_connection_waited_for_killed_client_stays_older(cluster, restarts_gateway):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    arguments = cluster.get_qemu_arguments("v")
    host, port = cluster.get_node("gateway-1")["address"].rsplit(":", 1)
    killed_vm = cluster.start_qemu(arguments, {"type": "inet", "host": host, "port": port})
    killed_vm.write_block("A")
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "storage"))
    for index, length in enumerate(["1M"] * 8 + ["4k"]):
        for command in (f"aio_write {index + 1}M {length}", "sleep 200"):
            killed_vm.send_command(command)
            killed_vm.wait_for_prompt(5)
    killed_vm.process.kill()
    time.sleep(0.5)
    old_vm = cluster.start_qemu(arguments)
    require_condition(old_vm.is_open, old_vm.output)
    live_vm = cluster.start_vm("v", "gateway-2")
    live_vm.write_block("B")
    time.sleep(2)
    if restarts_gateway:
        cluster.stop("gateway-1")
    end_partition()
    if restarts_gateway:
        cluster.start("gateway-1")
    assert (old_vm.try_write("X"), live_vm.read_character()) == (False, "B")
