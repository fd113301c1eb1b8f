"""An owner keeps its volume through a lost connection, and an outdated client stays outdated."""
import contextlib
import os
import resource
import socket

import nbd
import pytest

from cluster import wait_until
from harness import CONFIG_NODES, IO_TIMEOUT, parse_qemu_arguments
from ownership_support import (LOCAL_LISTENERS, PausedQemu, assert_only_owner_writes,
                               assert_outdated, assert_owner_unaffected, assert_write_refused,
                               close_connections, create_volume, get_address, get_arguments,
                               get_compacted_file_size, make_server, remove_gateway_state,
                               restart_gateway, start_reader, start_writer, take_over_volume,
                               wait_for_connection_count, wait_for_owner, wait_until_held,
                               wait_until_serving)
from socket_proxy import SocketProxy


def lose_data_directory(cluster):
    cluster.kill("gateway-1")
    remove_gateway_state(cluster)
    cluster.start("gateway-1")
    wait_until_serving(cluster)


def stop_and_start_gateway(cluster):
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    wait_until_serving(cluster)


def restart_cluster(cluster):
    cluster.kill()
    cluster.up()


DISCONNECTS = {"gateway_crash": restart_gateway, "gateway_stop": stop_and_start_gateway,
               "resize": close_connections, "cluster_crash": restart_cluster}
RECORD_LOSSES = {"lost_file": lambda cluster: restart_gateway(cluster, loses_clients_file=True),
                 "lost_directory": lose_data_directory}


@pytest.fixture(autouse=True)
def volume(cluster):
    create_volume(cluster)


@pytest.mark.parametrize("event", DISCONNECTS)
@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
def test_owner_keeps_the_volume_whoever_reconnects_first(cluster, listener, event):
    owner = start_writer(cluster, "N", listener)
    for _ in range(2):
        DISCONNECTS[event](cluster)  # An idle QEMU reconnects only with its next request.
        second_vm = start_reader(cluster, listener)
        second_vm.start_write("X")
        wait_until_held(cluster)
        assert_owner_unaffected(owner)
        assert_write_refused(second_vm)
    owner.quit_process()
    start_writer(cluster, "B", listener)


@pytest.mark.parametrize("event", {**DISCONNECTS, **RECORD_LOSSES})
@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
def test_outdated_clients_never_write_after_a_reconnect(cluster, listener, event):
    arguments = get_arguments(cluster, listener)
    machines = [start_writer(cluster, "O", listener), start_reader(cluster, listener),
                cluster.start_qemu(arguments)]  # The last one has sent no request.
    take_over_volume(cluster).quit_process()
    for _ in range(2):
        {**DISCONNECTS, **RECORD_LOSSES}[event](cluster)
        start_reader(cluster, listener).quit_process()
        for machine in machines:
            assert machine.read_character() == "N", machine.output
            assert_outdated(machine)
    assert_owner_unaffected(cluster.start_qemu(arguments))


@pytest.mark.parametrize("event", RECORD_LOSSES)
def test_reader_that_the_gateway_forgot_does_not_write_after_the_owner(cluster, event):
    owner = start_writer(cluster, "O", gateway="gateway-2")
    reader = start_reader(cluster)
    owner.write_block("N")
    owner.quit_process()
    RECORD_LOSSES[event](cluster)
    assert_outdated(reader)


@pytest.mark.parametrize("event", RECORD_LOSSES)
@pytest.mark.parametrize("has_second_vm", [False, True])
def test_owner_that_the_gateway_forgot_writes_only_after_a_handover(cluster, event, has_second_vm):
    owner = start_writer(cluster, "N")
    RECORD_LOSSES[event](cluster)
    if has_second_vm:
        start_writer(cluster, "N").quit_process()
    assert_outdated(owner)
    cluster.run_command("volume", "handover", "v", "gateway-1")
    assert_owner_unaffected(owner)


def test_process_that_reopened_the_export_stays_outdated_without_the_clients_file(cluster):
    cluster.connect_client("v").close_connection()
    cluster.connect_client("v").write_blocks("A", 0, 1)
    take_over_volume(cluster).quit_process()
    restart_gateway(cluster, loses_clients_file=True)
    with pytest.raises(nbd.Error, match="EPERM"):
        cluster.connect_client("v").write_blocks("X", 0, 1)


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_client_whose_proxy_closed_its_connection(cluster, has_other_writer):
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "tcp"))))
    machine = start_writer(cluster, "O", server=make_server(f"127.0.0.1:{proxy.port}"))
    proxy.close_connections()
    if has_other_writer:
        start_writer(cluster, "N", gateway="gateway-2").quit_process()
        for _ in range(2):
            assert_outdated(machine)
            proxy.close_connections()
            wait_for_connection_count(cluster, 0)
    else:
        assert_owner_unaffected(machine, "O")


def test_outdated_vm_stays_outdated_after_a_second_connection_has_ended(cluster):
    arguments = get_arguments(cluster)
    old_vm = PausedQemu(cluster, arguments)
    old_vm.write_block("O")
    assert start_reader(cluster).read_character() == "O"
    take_over_volume(cluster).quit_process()
    restart_gateway(cluster)
    old_vm.call_monitor("blockdev-add", {**parse_qemu_arguments(arguments)[1],
                                         "node-name": "inspect", "read-only": True})
    old_vm.call_monitor("blockdev-del", {"node-name": "inspect"})
    wait_for_connection_count(cluster, 0)
    old_vm.write_block("X")
    assert start_reader(cluster).read_character() == "N"


def test_rights_outlast_many_killed_clients_which_leave_few_records(cluster):
    arguments = get_arguments(cluster)
    old_vm = cluster.start_qemu(arguments)
    for _ in range(80):
        writer = cluster.start_qemu(arguments)
        assert writer.try_write("B"), writer.output
        writer.kill_process()
    owner = start_writer(cluster, "N")
    restart_gateway(cluster)
    for _ in range(20):
        start_reader(cluster).kill_process()
    restart_gateway(cluster)
    assert_outdated(old_vm)
    assert_owner_unaffected(owner)
    assert get_compacted_file_size(cluster) < 4096


@pytest.mark.parametrize("free_descriptor_count", [1, 8])
def test_outdated_vm_reconnects_to_a_gateway_without_descriptors(cluster, free_descriptor_count):
    descriptor_limit = 256
    old_vm = start_writer(cluster, "O")
    take_over_volume(cluster).quit_process()
    close_connections(cluster)

    gateway = cluster.get_node("gateway-1")
    resource.prlimit(gateway["pid"], resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with contextlib.ExitStack() as connections:
        while (len(os.listdir(f"/proc/{gateway['pid']}/fd"))
               < descriptor_limit - free_descriptor_count):
            connection = connections.enter_context(socket.socket(socket.AF_UNIX))
            connection.connect(gateway["nbd_socket"])
            connection.recv(18)
        old_vm.start_write("X")
        log_path = cluster.directory / "logs/gateway-1.log"
        wait_until(lambda: old_vm.wait_for_prompt(0) or "not identified" in log_path.read_text(),
                   "the gateway has handled the reconnect")
    assert_write_refused(old_vm)
    assert start_reader(cluster).read_character() == "N"


@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_vm_starts_after_its_predecessor_died_while_the_gateway_was_down(cluster, listener,
                                                                         gateway):
    dead_vm = start_writer(cluster, "K", listener)
    cluster.kill("gateway-1")
    dead_vm.kill_process()
    restart_gateway(cluster)
    source = start_writer(cluster, "S", listener, gateway)
    target = cluster.start_qemu(get_arguments(cluster, listener))
    source.write_block("U")
    source.quit_process()
    assert_owner_unaffected(target, "U")


def test_owner_that_exits_without_a_connection_is_released(cluster):
    owner = start_writer(cluster, "A")
    restart_gateway(cluster)
    wait_for_owner(cluster, owner)
    owner.kill_process()
    wait_for_owner(cluster, None)


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_ownership_changes_during_a_config_outage(cluster, restarts_gateway):
    first_arguments, second_arguments = (get_arguments(cluster, gateway=f"gateway-{index}")
                                         for index in (1, 2))
    owner = start_writer(cluster, "N")
    start_reader(cluster, gateway="gateway-2").quit_process()  # The gateway caches the chain.
    cluster.kill(*CONFIG_NODES)
    if restarts_gateway:
        cluster.kill("gateway-1")
        cluster.start("gateway-1")
    assert_only_owner_writes(cluster.start_qemu(second_arguments), owner)
    for arguments in (second_arguments, first_arguments):
        successor = cluster.start_qemu(arguments)
        successor.start_write("B")
        owner.kill_process()
        assert successor.wait_for_write(IO_TIMEOUT), successor.output
        owner = successor


@pytest.mark.parametrize("is_pinned", [True, False], ids=["pinned", "plain"])
@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
def test_owner_reconnects_to_a_volume_that_became_read_only(cluster, listener, is_pinned):
    owner = start_writer(cluster, "O", listener, is_pinned=is_pinned)
    cluster.run_command("volume", "update", "v", "--read-only")
    for disconnect in (restart_gateway, close_connections):
        disconnect(cluster)
        assert owner.read_character() == "O"
        owner.start_write("X")
        assert_write_refused(owner)
    with cluster.connect("v") as handle:
        assert handle.is_read_only()

    cluster.run_command("volume", "update", "v", "--read-write")
    wait_until(lambda: owner.try_write("N"), "the volume is writable again")
