"""Each connection of a remote TLS client is a client whose past is unknown."""
import contextlib
import os

import nbd
import pytest

from cluster import MIB, run_program, wait_until
from harness import parse_qemu_arguments
from ownership_support import (assert_only_owner_writes, assert_outdated, assert_owner_unaffected,
                               close_connections, connect_tls_client, create_credential,
                               create_volume, get_address, get_arguments, get_compacted_file_size,
                               make_server, restart_gateway, start_reader, start_writer,
                               take_over_volume, wait_for_connection_count)
from packet_filter import add_filter_rules
from socket_proxy import SocketProxy


@pytest.fixture(autouse=True)
def volume(cluster):
    create_volume(cluster)


def set_source_address(cluster, address):
    """Sets the address from which new connections reach gateway-1."""
    host = get_address(cluster, "remote_tls").rsplit(":", 1)[0]
    run_program(*f"ip route replace local {host}/32 dev lo src {address} table local".split())


def reset_client_sides(cluster):
    """Leaves the connections half-open, as a firewall that has lost its state does."""
    output = run_program("ss", "-Htn", "state", "established", "src",
                         get_address(cluster, "remote_tls")).stdout
    ports = ",".join(line.rsplit(":")[-1] for line in output.splitlines())
    add_filter_rules(f"tcp sport {{{ports}}} reject with tcp reset")


def start_earlier_vms(cluster, **options):
    """Returns one that has written, one that has read, and one that has sent no request."""
    return [start_writer(cluster, "O", "remote_tls", **options),
            start_reader(cluster, "remote_tls", **options),
            cluster.start_qemu(get_arguments(cluster, "remote_tls", **options))]


def assert_all_outdated(machines):
    for machine in machines:
        assert_outdated(machine)
        assert machine.read_character() == "N", machine.output


@pytest.mark.parametrize("has_new_address", [False, True], ids=["same_address", "new_address"])
@pytest.mark.parametrize("disconnect", [
    restart_gateway, close_connections, reset_client_sides,
    lambda cluster: restart_gateway(cluster, loses_clients_file=True),
], ids=["gateway_restart", "resize", "half_open", "lost_file"])
def test_remote_vms_never_write_after_a_successor(cluster, disconnect, has_new_address):
    machines = start_earlier_vms(cluster)
    successor = take_over_volume(cluster)
    for index in (2, 3):
        disconnect(cluster)
        if has_new_address:
            set_source_address(cluster, f"127.250.0.{index}")
        start_reader(cluster, "remote_tls").quit_process()
        assert_all_outdated(machines)
        if index == 2:
            assert_owner_unaffected(successor)
            successor.quit_process()


@pytest.mark.parametrize("is_successor_first", [False, True])
def test_remote_vms_behind_a_proxy_never_write_after_a_successor(cluster, is_successor_first):
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "remote_tls"))))
    machines = start_earlier_vms(cluster, server=make_server(f"127.0.0.1:{proxy.port}"))
    if is_successor_first:
        take_over_volume(cluster).quit_process()
    proxy.close_connections()
    wait_for_connection_count(cluster, 0)
    if not is_successor_first:
        start_writer(cluster, "N", gateway="gateway-2").quit_process()
    assert_all_outdated(machines)


def test_remote_vm_never_writes_through_a_gateway_that_replaces_its_own(cluster):
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "remote_tls"))))
    machines = start_earlier_vms(cluster, server=make_server(f"127.0.0.1:{proxy.port}"))
    cluster.kill("gateway-1")
    take_over_volume(cluster).quit_process()
    host, port = get_address(cluster, "remote_tls", "gateway-2").rsplit(":", 1)
    proxy.target = (host, int(port))
    assert_all_outdated(machines)


def test_only_the_first_remote_connection_writes(cluster):
    """A new client and the reconnect of an outdated one send the same bytes."""
    first_vm = start_writer(cluster, "N", "remote_tls")
    assert_outdated(start_reader(cluster, "remote_tls"))
    assert_only_owner_writes(start_reader(cluster), first_vm)
    first_vm.quit_process()
    assert_outdated(start_reader(cluster, "remote_tls"))
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert_outdated(start_reader(cluster, "remote_tls"))


def test_handover_lets_one_remote_connection_write(cluster):
    start_writer(cluster, "N").quit_process()
    machine = start_reader(cluster, "remote_tls")
    cluster.run_command("volume", "handover", "v", "gateway-1")
    assert_owner_unaffected(machine)
    assert_outdated(start_reader(cluster, "remote_tls"))


@pytest.mark.parametrize("ending", ["connected", "killed", "gateway_restart"])
def test_remote_clients_stop_no_local_vm(cluster, ending):
    remote_writer = start_writer(cluster, "N", "remote_tls")
    readers = [start_reader(cluster, "remote_tls") for _ in range(3)]
    if ending == "gateway_restart":
        restart_gateway(cluster)
    else:
        remote_writer.kill_process()
    if ending == "killed":
        for reader in readers:
            reader.kill_process()
    for gateway in ("gateway-1", "gateway-2"):
        machine = cluster.start_vm("v", gateway)
        start_reader(cluster, "remote_tls")
        assert_owner_unaffected(machine)
        machine.quit_process()


def test_remote_connections_from_changing_addresses_leave_no_records(cluster):
    start_writer(cluster, "N").quit_process()
    for index in range(1, 100):
        set_source_address(cluster, f"127.250.0.{index}")
        with pytest.raises(nbd.Error, match="EPERM"):
            connect_tls_client(cluster).pwrite(bytes(512), 0)
    restart_gateway(cluster)
    wait_until(lambda: cluster.try_command("volume", "delete", "v"), "v is detached")
    assert get_compacted_file_size(cluster) < 4096


def test_remote_client_needs_the_pinned_name(cluster):
    pinned_name = cluster.get_pinned_name("v")
    machine = cluster.start_qemu(get_arguments(cluster, "remote_tls", is_pinned=False))
    assert f"open the pinned name '{pinned_name}'" in machine.output


def test_nbdcopy_fills_a_new_volume_over_remote_tls(cluster):
    create_credential(cluster)
    export = cluster.get_pinned_name("v")
    image = cluster.directory / "image"
    image.write_bytes(os.urandom(16 * MIB))
    uri = (f"nbds://host@{get_address(cluster, 'remote_tls')}/{export}"
           f"?tls-psk-file={cluster.directory / 'keys.psk'}")
    assert "can_multi_conn: false" in run_program("nbdinfo", uri).stdout
    run_program("nbdcopy", "--connections=4", "--threads=4", image, uri)
    assert cluster.connect_client("v").read_data(0, 4096) == image.read_bytes()


def test_tls_arguments_use_the_socket_of_the_host(cluster):
    arguments = get_arguments(cluster, "local_tls")
    assert parse_qemu_arguments(arguments)[1]["server"]["type"] == "unix"
    options = ("--tls-dir", cluster.directory, "--psk-identity", "host")
    assert (cluster.get_qemu_arguments("v", "gateway-1", *options)
            == cluster.get_qemu_arguments("v", "gateway-1", *options, "--local"))
