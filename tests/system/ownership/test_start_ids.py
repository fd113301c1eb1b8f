"""The start id of `volume qemu-args` tells remote TLS clients whose cookies are counters apart."""
import json
import os
import socket
import time

import pytest

from fencing_support import (connect_tls_client, create_tls_volume, restart_gateway,
                             set_source_address)
from harness import parse_qemu_arguments, require_condition, wait_until
from packet_filter import add_filter_rules, end_partition, list_hosts, start_partition
from test_clients_without_cookie_base import try_write, write_sector


@pytest.fixture
def prepare_vm(cluster):
    """Its result connects with the arguments of one `volume qemu-args`, as QEMU 8.1 does."""
    options = create_tls_volume(cluster, has_start_ids=True)["host"]

    def make_connector():
        arguments = cluster.get_qemu_arguments("v", "gateway-1", *options)

        def connect_handle():
            handle = connect_tls_client(cluster, options, True, arguments)
            handle.pread(512, 0)
            return handle

        return connect_handle

    return make_connector


def test_each_vm_keeps_its_rank_through_gateway_restarts(cluster, prepare_vm):
    connectors = [prepare_vm(), prepare_vm()]
    handles = []
    for connect in connectors:
        handles.append(write_sector(connect()))
        restart_gateway(cluster)
    handles = [connect() for connect in connectors]
    assert [try_write(handle) for handle in handles] == [False, True]


def test_qemu_with_a_cookie_base_keeps_its_rank_through_gateway_restarts(cluster):
    options = create_tls_volume(cluster, has_start_ids=True)["host"]
    machines = []
    for character in "AB":
        machines.append(cluster.start_vm("v", "gateway-1", *options))
        machines[-1].write_block(character)
        restart_gateway(cluster)
    assert [machine.try_write("C") for machine in machines] == [False, True]


def test_start_id_begins_with_the_unix_time(cluster):
    """A gateway that has forgotten clients accepts only start ids above theirs."""
    options = create_tls_volume(cluster, has_start_ids=True)["host"]
    start_time = int(time.time())
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *options)
    export = parse_qemu_arguments(arguments)[1]["export"]
    assert start_time <= int(export.split(":")[2], 16) >> 32 <= time.time()


def test_vm_stays_fenced_after_its_successor_has_quit(cluster, prepare_vm):
    connect_older_vm = prepare_vm()
    write_sector(connect_older_vm())  # Dropping a handle closes it without NBD_CMD_DISC.
    write_sector(prepare_vm()()).shutdown()
    cluster.start_vm("v", "gateway-2").write_block("N")
    assert not try_write(connect_older_vm())


def test_vm_stays_fenced_at_another_address_beside_its_successor(cluster, prepare_vm):
    connect_older_vm = prepare_vm()
    write_sector(connect_older_vm())
    set_source_address(cluster, "127.250.0.2")
    live_vm = write_sector(prepare_vm()())
    set_source_address(cluster, "127.250.0.3")
    assert (try_write(connect_older_vm()), try_write(live_vm)) == (False, True)


def test_vm_starts_and_migrates_after_its_predecessor_was_killed(cluster, prepare_vm):
    write_sector(prepare_vm()())
    cluster.start_vm("v", "gateway-2").write_block("N")
    connect = prepare_vm()
    source = write_sector(connect())
    restart_gateway(cluster)
    source = write_sector(connect())
    for index in (2, 3, 2):
        set_source_address(cluster, f"127.250.0.{index}")
        target = connect()
        assert [try_write(handle) for handle in (source, target, source)] == [True, True, False]
        source.shutdown()
        source = target


def test_fence_outlasts_many_killed_successors(cluster, prepare_vm):
    connect_older_vm = prepare_vm()
    write_sector(connect_older_vm())
    for _ in range(80):
        assert try_write(prepare_vm()())
    restart_gateway(cluster)
    assert (cluster.directory / "data/gateway-1/clients").stat().st_size < 4096
    handle = connect_older_vm()
    assert not try_write(handle)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    write_sector(handle).shutdown()
    assert try_write(connect_older_vm())  # A new start with the old arguments.


def test_idle_writer_outlasts_many_killed_readers(prepare_vm):
    connect_writer = prepare_vm()
    write_sector(connect_writer())
    for _ in range(20):
        prepare_vm()()
    assert try_write(connect_writer())


@pytest.mark.parametrize("address", ["127.250.0.1", "127.250.0.2"])
def test_reading_vm_stays_fenced_if_its_connection_is_half_open(cluster, prepare_vm, address):
    connect_older_vm = prepare_vm()
    set_source_address(cluster, "127.250.0.1")
    handles = [connect_older_vm()]
    cluster.start_vm("v", "gateway-2").write_block("N")
    set_source_address(cluster, address)
    handles.append(connect_older_vm())
    assert not try_write(handles[-1])


def test_migration_target_that_has_not_written_stays_fenced_at_another_address(cluster, prepare_vm):
    connect = prepare_vm()
    source = connect()
    set_source_address(cluster, "127.250.0.2")
    handles = [connect()]
    write_sector(source).shutdown()
    handles.clear()
    cluster.start_vm("v", "gateway-2").write_block("N")
    set_source_address(cluster, "127.250.0.3")
    assert not try_write(connect())


@pytest.mark.parametrize("has_writer", [False, True])
def test_vm_boots_on_another_host_after_attach(cluster, prepare_vm, has_writer):
    connect = prepare_vm()
    write_sector(connect())
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"], 30),
        "volume v is still attached")
    time.sleep(1)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    time.sleep(1)
    other_vm = cluster.start_vm("v", "gateway-2")
    require_condition(other_vm.try_write("N") if has_writer else other_vm.read_character(),
                      f"output={other_vm.output!r}")
    set_source_address(cluster, "127.250.0.2")
    assert try_write(connect()) != has_writer


def attach_older_vm(cluster):
    time.sleep(1)  # The gateway closes the session of the killed VM.
    cluster.run_command("volume", "attach", "v", "gateway-1")
    time.sleep(1)


def test_vm_that_attach_has_selected_migrates(cluster, prepare_vm):
    connect = prepare_vm()
    source = write_sector(connect())
    set_source_address(cluster, "127.250.0.2")
    write_sector(connect())
    attach_older_vm(cluster)
    set_source_address(cluster, "127.250.0.3")
    target = connect()
    assert [try_write(handle) for handle in (source, target, source)] == [True, True, False]


def test_backup_on_another_host_fences_no_boot_with_reused_arguments(cluster, prepare_vm):
    connect = prepare_vm()
    source = write_sector(connect())
    set_source_address(cluster, "127.250.0.5")
    handles = [prepare_vm()(), source]
    restart_gateway(cluster)
    handles.append(prepare_vm()())
    set_source_address(cluster, "127.250.0.2")
    assert try_write(connect())


def test_newer_reader_does_not_hide_the_fence_of_a_vm_that_has_only_read(cluster, prepare_vm):
    connect = prepare_vm()
    handles = [connect()]
    newer_vm = cluster.start_vm("v")
    set_source_address(cluster, "127.250.0.5")
    handles.append(connect())
    newer_vm.write_block("N")
    set_source_address(cluster, "127.250.0.2")
    assert not try_write(connect())


def test_killed_migration_target_fences_no_boot_after_an_attach(cluster, prepare_vm):
    connect = prepare_vm()
    source = write_sector(connect())
    set_source_address(cluster, "127.250.0.2")
    connect()
    attach_older_vm(cluster)
    write_sector(source).shutdown()
    set_source_address(cluster, "127.250.0.3")
    assert try_write(connect())


def test_only_vm_writes_if_its_gateway_restarts_before_it_opens_a_session(cluster):
    options = create_tls_volume(cluster, has_start_ids=True)["host"]
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *options)
    handles = [write_sector(connect_tls_client(cluster, options, True, arguments))]
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "storage"))
    set_source_address(cluster, "127.250.0.2")
    handles.append(connect_tls_client(cluster, options, True, arguments))
    cluster.kill("gateway-1")
    end_partition()
    restart_gateway(cluster)
    assert try_write(connect_tls_client(cluster, options, True, arguments))


def test_reading_vm_resumes_its_session_after_its_connection_went_silent(cluster, prepare_vm):
    connect = prepare_vm()
    handles = [connect()]
    with socket.socket(fileno=os.dup(handles[0].aio_get_fd())) as connection:
        port = connection.getsockname()[1]
    add_filter_rules(f"tcp sport {port} drop")
    handles.append(write_sector(connect()))
    restart_gateway(cluster)
    assert try_write(connect())


def test_writer_that_attach_has_selected_outlasts_many_killed_readers(cluster, prepare_vm):
    connect_writer = prepare_vm()
    handles = [write_sector(connect_writer())]
    write_sector(prepare_vm()())
    attach_older_vm(cluster)
    write_sector(handles[0])
    restart_gateway(cluster)
    for _ in range(12):
        prepare_vm()()
    assert try_write(connect_writer())


@pytest.mark.open_bug
def test_vm_that_its_own_arguments_have_fenced_stays_fenced_at_another_address(cluster, prepare_vm):
    """These are the bytes of a VM that is killed, restarted, stopped and started elsewhere."""
    connect = prepare_vm()
    write_sector(connect())
    set_source_address(cluster, "127.250.0.2")
    write_sector(connect()).shutdown()
    cluster.start_vm("v", "gateway-2").write_block("N")
    set_source_address(cluster, "127.250.0.3")
    assert not try_write(connect())


@pytest.mark.open_bug
def test_only_vm_writes_after_its_address_has_changed_back(cluster, prepare_vm):
    """These are the bytes of a migration's source that returns beside its target."""
    connect = prepare_vm()
    for index in (1, 2):
        set_source_address(cluster, f"127.250.0.{index}")
        write_sector(connect())
    set_source_address(cluster, "127.250.0.1")
    assert try_write(connect())


@pytest.mark.open_bug
def test_reader_on_the_host_of_a_lost_vm_fences_no_boot_with_its_arguments(cluster, prepare_vm):
    """These are the bytes of the next test, whose older VM must stay fenced."""
    connect = prepare_vm()
    handles = [write_sector(connect())]
    restart_gateway(cluster)
    handles.append(prepare_vm()())
    set_source_address(cluster, "127.250.0.2")
    assert try_write(connect())


@pytest.mark.parametrize("successor", ["remote", "local"])
@pytest.mark.open_bug("local")
def test_vm_that_returns_at_another_address_stays_older_than_a_starting_one(cluster, prepare_vm,
                                                                            successor):
    """These are the bytes of a VM that is killed, and started last with the same arguments."""
    connect_older_vm = prepare_vm()
    write_sector(connect_older_vm())
    live_vm = prepare_vm()() if successor == "remote" else cluster.connect_client("v").handle
    time.sleep(1)
    set_source_address(cluster, "127.250.0.2")
    older_vm = connect_older_vm()
    assert (try_write(live_vm), try_write(older_vm)) == (True, False)


@pytest.mark.parametrize("arguments", ["start_id", "version_0_2_0"])
@pytest.mark.open_bug("version_0_2_0")
def test_vm_stays_fenced_on_a_gateway_that_replaces_its_own(cluster, arguments):
    """gateway-2 stands for a new gateway at the address of gateway-1."""
    options = create_tls_volume(cluster, has_start_ids=arguments == "start_id")["host"]
    old_arguments = [cluster.get_qemu_arguments("v", "gateway-1", *options) for _ in range(2)]
    handles = [write_sector(connect_tls_client(cluster, options, True, item))
               for item in old_arguments]
    cluster.kill("gateway-1")
    new_arguments = cluster.get_qemu_arguments("v", "gateway-2", *options)
    server = parse_qemu_arguments(new_arguments)[1]["server"]
    for index, item in enumerate(old_arguments):
        blockdev = {**parse_qemu_arguments(item)[1], "server": server}
        handles[index] = connect_tls_client(cluster, options, True,
                                            ["-blockdev", json.dumps(blockdev)])
        assert try_write(handles[index]) == (index == 1)
