"""A QEMU with a cookie base beside a session without one, of the same arguments and address."""
import time

import nbd
import pytest

from fencing_support import connect_tls_client, create_tls_volume, restart_gateway
from harness import require_condition


@pytest.fixture
def options(cluster):
    return create_tls_volume(cluster)["host"]


@pytest.fixture
def start_vm(cluster, options):
    def start_reading_vm():
        machine = cluster.start_vm("v", "gateway-1", *options)
        require_condition(machine.read_character() is not None, "the VM cannot read")
        return machine

    return start_reading_vm


def interrupt_backup(cluster, options):
    """Acts as an nbdcopy that ends without NBD_CMD_DISC."""
    connect_tls_client(cluster, options, negotiates_like_qemu=True).pread(4096, 0)
    time.sleep(1)


def start_vm_without_request(cluster, options):
    """Returns a VM that has lost its connection before the gateway could learn its cookie base."""
    machine = cluster.start_vm("v", "gateway-1", *options)
    restart_gateway(cluster)
    return machine


def test_interrupted_backup_fences_no_later_vm(cluster, options, start_vm):
    interrupt_backup(cluster, options)
    cluster.start_vm("v", "gateway-2").write_block("A")
    restart_gateway(cluster)
    assert [start_vm().try_write(character) for character in "BC"] == [True, True]


@pytest.mark.open_bug
def test_interrupted_backup_fences_no_vm_that_a_reader_overtakes(cluster, options):
    interrupt_backup(cluster, options)
    cluster.start_vm("v", "gateway-2").write_block("A")
    machine = cluster.start_vm("v", "gateway-1", *options)
    cluster.connect_client("v").read_data(0)
    assert machine.try_write("B")


def test_backup_stays_fenced_after_a_vm_has_passed_its_session(cluster, options, start_vm):
    interrupt_backup(cluster, options)
    start_vm().write_block("A")
    with pytest.raises(nbd.Error, match="EPERM"):
        connect_tls_client(cluster, options, negotiates_like_qemu=True).pwrite(bytes(512), 0)


@pytest.mark.parametrize("predecessor", ["backup", "vm_without_request"])
def test_new_writer_fences_older_vm_that_has_not_written(cluster, options, predecessor):
    if predecessor == "backup":
        interrupt_backup(cluster, options)
    else:
        start_vm_without_request(cluster, options).kill_process()
    older_vm = cluster.start_vm("v", "gateway-2")
    older_vm.read_character()
    time.sleep(1)
    cluster.start_vm("v", "gateway-1", *options).write_block("N")
    assert not older_vm.try_write("X")


@pytest.mark.parametrize("has_newer_writer", [False, True])
def test_vm_keeps_its_rank_if_a_reader_connects_in_its_absence(cluster, options, start_vm,
                                                               has_newer_writer):
    machine = start_vm_without_request(cluster, options)
    machine.write_block("A")
    restart_gateway(cluster)
    start_vm()
    newer_vm = cluster.start_vm("v", "gateway-2")
    newer_vm.read_character()
    time.sleep(1)
    require_condition(machine.read_character() == "A", "the VM cannot read")
    if has_newer_writer:
        newer_vm.write_block("N")
    else:
        machine.write_block("B")
    restart_gateway(cluster)
    assert machine.try_write("C") != has_newer_writer
    assert newer_vm.try_write("D")


def test_vm_with_a_late_first_request_stays_older_than_the_next_client(cluster, options):
    interrupt_backup(cluster, options)
    remote_arguments, local_arguments = (cluster.get_qemu_arguments("v", "gateway-1", *item)
                                         for item in (options, ()))
    older_vm = cluster.start_qemu(remote_arguments)
    newer_vm = cluster.start_qemu(local_arguments)
    require_condition(older_vm.read_character() is not None, "the older VM cannot read")
    time.sleep(1)
    assert (newer_vm.try_write("N"), older_vm.try_write("X")) == (True, False)


def test_killed_readers_beside_a_shared_session_leave_few_records(cluster, options, start_vm):
    machine = start_vm_without_request(cluster, options)
    machine.write_block("A")
    restart_gateway(cluster)
    for _ in range(40):
        start_vm().kill_process()
    assert machine.try_write("B")
    assert (cluster.directory / "data/gateway-1/clients").stat().st_size < 4096


@pytest.mark.open_bug
def test_successor_of_vm_that_reconnected_before_its_first_request_writes(cluster, options,
                                                                          start_vm):
    """The successor has the bytes of the first VM, if another one has taken its session."""
    start_vm_without_request(cluster, options).write_block("A")
    assert start_vm().try_write("B")


@pytest.mark.open_bug
def test_counter_client_that_resumes_a_session_fences_older_vm(cluster, options):
    """These are the bytes of the reconnect of a migration's source."""
    interrupt_backup(cluster, options)
    older_vm = cluster.start_vm("v", "gateway-2")
    older_vm.read_character()
    time.sleep(1)
    connect_tls_client(cluster, options, negotiates_like_qemu=True).pwrite(bytes(512), 0)
    assert not older_vm.try_write("X")


@pytest.mark.open_bug
def test_attach_selects_vm_that_has_sent_no_request_in_a_resumed_session(cluster, options):
    """Until its first request, the VM has the bytes of the backup's return."""
    interrupt_backup(cluster, options)
    older_vm = cluster.start_vm("v")
    older_vm.write_block("A")
    cluster.start_vm("v", "gateway-1", *options)
    time.sleep(1)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert not older_vm.try_write("X")
