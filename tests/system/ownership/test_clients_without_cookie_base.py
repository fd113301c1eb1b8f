"""Remote TLS clients whose cookies are counters. libnbd stands in for QEMU 8.1 and later.

Without start ids, a new handle is a reconnect or a new client: both send the same bytes.
"""
import time

import nbd
import pytest

from fencing_support import (connect_tls_client, create_tls_volume, restart_gateway,
                             set_source_address)
from harness import require_condition


@pytest.fixture
def credentials(cluster):
    return create_tls_volume(cluster)


@pytest.fixture
def connect_qemu(cluster, credentials):
    def connect_handle(reads_sector_0=False, credential="host"):
        handle = connect_tls_client(cluster, credentials[credential], negotiates_like_qemu=True)
        if reads_sector_0:  # As a starting VM does.
            handle.pread(512, 0)
        return handle

    return connect_handle


def try_write(handle):
    try:
        handle.pwrite(b"W" * 512, 0)
    except nbd.Error as error:
        require_condition(error.errno == "EPERM", f"unexpected error={error}")
        return False
    return True


def write_sector(handle):
    require_condition(try_write(handle), "the write got EPERM")
    return handle


@pytest.mark.parametrize("reads_sector_0", [False, True])
def test_qemu_is_fenced_after_orderly_close_until_attach(cluster, connect_qemu, reads_sector_0):
    write_sector(connect_qemu())  # Dropping a handle closes it without NBD_CMD_DISC.
    live_vm = cluster.start_vm("v", "gateway-2")
    live_vm.write_block("N")
    handle = connect_qemu(reads_sector_0)
    assert (try_write(handle), live_vm.read_character()) == (False, "N")
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert try_write(handle)


def test_qemu_stays_fenced_if_a_proxy_also_closes_the_writer(connect_qemu):
    handles = [write_sector(connect_qemu(credential=name)) for name in ("host", "backup")]
    handles.clear()
    time.sleep(1)
    assert not try_write(connect_qemu())
    assert try_write(connect_qemu(credential="backup"))


def test_attach_selects_new_vm_over_that_of_a_lost_host(cluster, connect_qemu):
    write_sector(connect_qemu(reads_sector_0=True))
    handle = write_sector(connect_qemu(reads_sector_0=True, credential="backup"))
    restart_gateway(cluster)
    handle = connect_qemu(reads_sector_0=True)
    try_write(handle)
    time.sleep(1)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert try_write(handle)


def test_restarts_of_vm_and_gateway_need_no_command(cluster, connect_qemu):
    for _ in range(3):
        assert try_write(connect_qemu(reads_sector_0=True))
    for _ in range(3):
        handle = connect_qemu()
        assert try_write(handle)
        restart_gateway(cluster)


def test_migrations_between_two_hosts_need_no_command(cluster, connect_qemu):
    source = write_sector(connect_qemu(reads_sector_0=True))
    restart_gateway(cluster)
    source = write_sector(connect_qemu())
    for credential in ("backup", "host", "host"):
        target = connect_qemu(reads_sector_0=True, credential=credential)
        assert [try_write(handle) for handle in (source, target, source)] == [True, True, False]
        source.shutdown()
        source = target


def test_only_vm_reconnects_after_it_replaced_a_lost_one(cluster, connect_qemu):
    handles = []
    for _ in range(2):
        handles.append(write_sector(connect_qemu(reads_sector_0=True)))
        restart_gateway(cluster)
    assert try_write(connect_qemu())


@pytest.mark.open_bug
def test_older_qemu_is_fenced_after_two_gateway_restarts(cluster, connect_qemu):
    """These are the bytes of the previous test."""
    handles = [write_sector(connect_qemu(reads_sector_0=True))]
    restart_gateway(cluster)
    handles.append(write_sector(connect_qemu(reads_sector_0=True)))
    restart_gateway(cluster)
    assert not try_write(connect_qemu())


def test_scripts_without_disconnect_take_turns(cluster, credentials):
    for name in ("host", "backup", "host", "backup"):
        assert try_write(connect_tls_client(cluster, credentials[name]))
        time.sleep(1)


def test_script_without_disconnect_does_not_fence_a_later_writer(cluster, credentials):
    write_sector(connect_tls_client(cluster, credentials["host"]))
    time.sleep(1)
    cluster.start_vm("v", "gateway-2").write_block("N")
    assert not try_write(connect_tls_client(cluster, credentials["host"]))


@pytest.mark.parametrize("negotiates_like_qemu", [False, True])
def test_records_of_changing_addresses_are_bounded(cluster, credentials, negotiates_like_qemu):
    for index in range(1, 200):
        set_source_address(cluster, f"127.250.0.{index}")
        try_write(connect_tls_client(cluster, credentials["host"], negotiates_like_qemu))
    assert (cluster.directory / "data/gateway-1/clients").read_bytes().count(b"host 127.") < 70
    cluster.start_vm("v", "gateway-2").write_block("N")
    set_source_address(cluster, "127.250.0.1")
    assert not try_write(connect_tls_client(cluster, credentials["host"], negotiates_like_qemu))


def test_qemu_stays_fenced_at_another_address(cluster, connect_qemu):
    write_sector(connect_qemu())
    cluster.start_vm("v", "gateway-2").write_block("N")
    set_source_address(cluster, "127.250.0.2")
    assert not try_write(connect_qemu(reads_sector_0=True))


@pytest.mark.parametrize("has_written", [False, True])
def test_connected_qemu_passes_its_fence_to_another_address(cluster, connect_qemu, has_written):
    """The gateway has not noticed that the first connection is lost."""
    handles = [write_sector(connect_qemu()) if has_written else connect_qemu(reads_sector_0=True)]
    cluster.start_vm("v", "gateway-2").write_block("N")
    set_source_address(cluster, "127.250.0.2")
    handles.append(connect_qemu())
    assert not try_write(handles[-1])
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert try_write(handles[-1])


def test_killed_qemu_fences_no_restart_or_migration_on_other_hosts(cluster, connect_qemu):
    write_sector(connect_qemu(reads_sector_0=True))
    set_source_address(cluster, "127.250.0.2")
    source = write_sector(connect_qemu(reads_sector_0=True))
    for index in (3, 4, 2):
        set_source_address(cluster, f"127.250.0.{index}")
        target = connect_qemu(reads_sector_0=True)
        assert [try_write(handle) for handle in (source, target, source)] == [True, True, False]
        source.shutdown()
        source = target
    source.shutdown()
    assert try_write(connect_qemu(reads_sector_0=True))


@pytest.mark.open_bug
def test_qemu_stays_fenced_at_another_address_beside_its_successor(cluster, connect_qemu):
    """These are the bytes of a VM that is killed, restarted on a second host, and migrated."""
    write_sector(connect_qemu(reads_sector_0=True))
    set_source_address(cluster, "127.250.0.2")
    handles = [write_sector(connect_qemu(reads_sector_0=True))]
    set_source_address(cluster, "127.250.0.3")
    handles.append(connect_qemu(reads_sector_0=True))
    assert not try_write(handles[-1])


@pytest.mark.open_bug
def test_qemu_stays_fenced_after_its_successor_has_quit(cluster, connect_qemu):
    """These are the bytes of a VM that is killed, restarted, and migrated away and back."""
    write_sector(connect_qemu(reads_sector_0=True))
    write_sector(connect_qemu(reads_sector_0=True)).shutdown()
    cluster.start_vm("v", "gateway-2").write_block("N")
    assert not try_write(connect_qemu(reads_sector_0=True))


@pytest.mark.open_bug
def test_reconnect_that_first_reads_sector_0_fences_no_newer_vm(cluster, connect_qemu):
    """These are the bytes of a VM that is killed, and started last with the same arguments."""
    write_sector(connect_qemu())
    newer_vm = cluster.start_vm("v", "gateway-2")
    newer_vm.read_character()
    time.sleep(1)
    write_sector(connect_qemu(reads_sector_0=True))
    assert newer_vm.try_write("N")


@pytest.mark.open_bug
def test_connected_reader_fences_no_new_qemu(cluster, connect_qemu):
    """These are the bytes of test_connected_qemu_passes_its_fence_to_another_address."""
    handles = [connect_qemu(reads_sector_0=True)]
    cluster.start_vm("v", "gateway-2").write_block("N")
    set_source_address(cluster, "127.250.0.2")
    handles.append(connect_qemu(reads_sector_0=True))
    assert try_write(handles[-1])
