"""Fences and `volume attach` work for a session that the gateway or the chain no longer has."""
import time

import nbd
import pytest

from fencing_support import create_tls_volume, restart_gateway
from harness import require_condition, wait_until


def test_tls_vm_that_started_beside_reader_stays_fenced_without_clients_file(cluster):
    options = create_tls_volume(cluster)["host"]
    reader = cluster.start_vm("v", "gateway-1", *options)
    fenced_vm = cluster.start_vm("v", "gateway-1", *options)
    fenced_vm.write_block("A")
    reader.quit_process()
    live_vm = cluster.start_vm("v", "gateway-2")
    live_vm.write_block("B")
    restart_gateway(cluster, loses_clients_file=True)
    outcome = (fenced_vm.try_write("X"), live_vm.read_character(), live_vm.try_write("C"))
    assert outcome == (False, "B", True)


def test_process_that_reopened_export_stays_fenced_without_clients_file(cluster):
    """The servers pause, so the first session is still closing when the second one starts."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    first_connection = cluster.connect_client("v")
    time.sleep(0.3)
    servers = cluster.get_chain("v")
    cluster.pause(*servers)
    first_connection.close_connection()
    second_connection = cluster.connect_client("v")
    cluster.resume(*servers)
    second_connection.write_blocks("A", 0, 1)
    cluster.start_vm("v", "gateway-2").write_block("B")
    restart_gateway(cluster, loses_clients_file=True)
    with pytest.raises(nbd.Error, match="EPERM"):
        cluster.connect_client("v").write_blocks("X", 0, 1)


def test_attach_resumes_evicted_vm(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    first_vm = cluster.start_vm("v")
    first_vm.write_block("A")
    second_vm = cluster.start_vm("v", "gateway-2")
    second_vm.write_block("B")
    require_condition(not first_vm.try_write("X"), "the first VM is not fenced")
    readers = [cluster.start_vm("v", "gateway-2") for _ in range(16)]
    time.sleep(0.5)
    for machine in (*readers, second_vm):
        machine.quit_process()
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert first_vm.try_write("C"), first_vm.output


def start_evicted_vm(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    machines = [cluster.start_vm("v") for _ in range(17)]
    time.sleep(3)
    for machine in machines[1:]:
        machine.quit_process()
    time.sleep(3)
    return machines[0]


def test_evicted_vm_keeps_volume_attached_while_its_gateway_is_down(cluster):
    machine = start_evicted_vm(cluster)
    cluster.kill("gateway-1")
    time.sleep(3)
    assert not cluster.try_command("volume", "delete", "v")
    machine.kill_process()
    cluster.start("gateway-1")
    assert wait_until(lambda: cluster.try_command("volume", "delete", "v"), 20)


def test_evicted_vm_keeps_volume_attached_until_it_reconnects(cluster):
    machine = start_evicted_vm(cluster)
    cluster.run_command("volume", "resize", "v", "--size", "32M", "--reconnect")
    time.sleep(3)
    assert not cluster.try_command("volume", "delete", "v")
    assert machine.try_write("A")


@pytest.mark.open_bug
def test_attach_resumes_evicted_vm_if_a_reader_connects_before_its_write(cluster):
    machine = start_evicted_vm(cluster)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    cluster.start_vm("v", "gateway-2").read_character()
    time.sleep(1)
    assert machine.try_write("A")
