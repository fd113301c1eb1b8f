"""The cookies of QEMU 7.2 tell remote TLS clients of one credential and address apart."""
import ctypes
import time

import pytest

from fencing_support import create_tls_volume, restart_gateway, set_source_address
from harness import require_condition, wait_until

for_both_export_names = pytest.mark.parametrize("arguments", ["no_start_id", "start_id"],
                                                indirect=True)


@pytest.fixture
def arguments(cluster, request):
    options = create_tls_volume(cluster, getattr(request, "param", None) == "start_id")["host"]
    return cluster.get_qemu_arguments("v", "gateway-1", *options)


def start_writer(cluster, arguments, character):
    machine = cluster.start_qemu(arguments)
    machine.write_block(character)
    return machine


@for_both_export_names
def test_each_vm_resumes_its_own_session(cluster, arguments):
    machines = [start_writer(cluster, arguments, character) for character in "AB"]
    for order in ([0, 1], [1, 0]):
        restart_gateway(cluster)
        for index in order:
            assert machines[index].try_write("XN"[index]) == (index == 1)
    for machine in machines:
        machine.quit_process()
    assert wait_until(lambda: cluster.try_command("volume", "delete", "v"), 30)


@for_both_export_names
def test_older_vm_is_fenced_after_resize_with_reconnect(cluster, arguments):
    older_vm = start_writer(cluster, arguments, "A")
    cluster.run_command("volume", "resize", "v", "--size", "32M", "--reconnect")
    later_vm = start_writer(cluster, arguments, "B")
    assert (older_vm.try_write("X"), later_vm.try_write("C")) == (False, True)


def test_fence_outlasts_many_killed_successors(cluster, arguments):
    older_vm = start_writer(cluster, arguments, "A")
    restart_gateway(cluster)
    for _ in range(40):
        start_writer(cluster, arguments, "B").kill_process()
    live_vm = start_writer(cluster, arguments, "C")
    restart_gateway(cluster)
    assert (older_vm.try_write("X"), live_vm.try_write("D")) == (False, True)
    assert (cluster.directory / "data/gateway-1/clients").stat().st_size < 4096


@for_both_export_names
def test_idle_writer_outlasts_many_killed_readers(cluster, arguments):
    writer = start_writer(cluster, arguments, "A")
    restart_gateway(cluster)
    for _ in range(20):
        reader = cluster.start_qemu(arguments)
        require_condition(reader.read_character() == "A", "the reader cannot read")
        reader.kill_process()
    assert writer.try_write("B")


def test_vm_without_a_request_is_fenced_by_its_successors(cluster, arguments):
    """The gateway knows no cookie of the first VM, so the others take over its session in turn."""
    machines = [cluster.start_qemu(arguments)]
    require_condition(
        wait_until(lambda: cluster.run_json("volume", "show", "v")["attached_gateways"], 30),
        "volume v is not attached")
    for character in "AB":
        restart_gateway(cluster)
        machines.append(start_writer(cluster, arguments, character))
    restart_gateway(cluster)
    assert [machines[index].try_write("C") for index in (1, 2, 0)] == [False, True, False]


def test_volume_is_detached_after_the_successor_of_a_lost_vm(cluster, arguments):
    lost_vm = start_writer(cluster, arguments, "A")
    restart_gateway(cluster)
    lost_vm.kill_process()
    start_writer(cluster, arguments, "B").quit_process()
    assert wait_until(lambda: cluster.try_command("volume", "delete", "v"), 30)


@for_both_export_names
def test_fenced_vm_stays_fenced_at_another_address(cluster, arguments):
    older_vm = start_writer(cluster, arguments, "A")
    cluster.start_vm("v", "gateway-2").write_block("B")
    restart_gateway(cluster)
    set_source_address(cluster, "127.250.0.2")
    assert not older_vm.try_write("X") and "not permitted" in older_vm.output


def test_vms_without_address_randomization_are_two_clients(cluster, arguments):
    set_personality = ctypes.CDLL(None).personality
    previous_personality = set_personality(0x40000)  # ADDR_NO_RANDOMIZE, which children inherit.
    try:
        machines = [start_writer(cluster, arguments, character) for character in "AB"]
    finally:
        set_personality(previous_personality)
    assert [machine.try_write("C") for machine in machines] == [False, True]


@pytest.mark.parametrize("has_written", [False, True])
def test_attach_passes_over_a_lost_client(cluster, arguments, has_written):
    """A lost writer may only be idle, so the first command selects it."""
    machine = start_writer(cluster, arguments, "A")
    lost_vm = cluster.start_qemu(arguments)
    require_condition(lost_vm.try_write("B") if has_written else lost_vm.read_character(),
                      f"output={lost_vm.output!r}")
    restart_gateway(cluster)
    lost_vm.kill_process()
    require_condition(machine.read_character(), "the VM cannot read")
    for _ in range(1 + has_written):
        time.sleep(2)
        cluster.run_command("volume", "attach", "v", "gateway-1")
    assert machine.try_write("C")


@pytest.mark.parametrize("has_written", [False, True])
def test_idle_vm_keeps_its_rights_beside_a_fenced_one(cluster, arguments, has_written):
    fenced_vm = start_writer(cluster, arguments, "A")
    start_writer(cluster, arguments, "B").quit_process()
    idle_vm = cluster.start_qemu(arguments)
    require_condition(idle_vm.try_write("B") if has_written else idle_vm.read_character(),
                      f"output={idle_vm.output!r}")
    restart_gateway(cluster)
    require_condition(fenced_vm.read_character(), "the fenced VM cannot read")
    if has_written:
        cluster.run_command("volume", "attach", "v", "gateway-1")
    time.sleep(2)
    cluster.kill("gateway-1")
    time.sleep(3)
    assert not cluster.try_command("volume", "delete", "v")
    cluster.start("gateway-1")
    assert (fenced_vm.try_write("X"), idle_vm.try_write("C")) == (False, True)
    time.sleep(2)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert (fenced_vm.try_write("X"), idle_vm.try_write("D")) == (False, True)


def test_failed_start_fences_no_later_vm(cluster, arguments):
    cluster.start_qemu(arguments).kill_process()
    cluster.start_vm("v", "gateway-2").write_block("A")
    assert cluster.start_qemu(arguments).try_write("B")


def test_attach_selects_idle_writer_after_attach_of_another_gateway(cluster, arguments):
    fenced_vm, idle_vm = (start_writer(cluster, arguments, character) for character in "AB")
    restart_gateway(cluster)
    require_condition(not fenced_vm.try_write("X"), "the older VM is not fenced")
    for gateway in ("gateway-2", "gateway-1"):
        cluster.run_command("volume", "attach", "v", gateway)
        time.sleep(2)
    assert (fenced_vm.try_write("X"), idle_vm.try_write("C")) == (False, True)


def test_attach_selects_newest_vm_that_has_neither_written_nor_reconnected(cluster, arguments):
    old_vm = cluster.start_vm("v")
    old_vm.write_block("A")
    other_vm = cluster.start_vm("v", "gateway-2")
    other_vm.write_block("B")
    other_vm.quit_process()
    live_vm = cluster.start_qemu(arguments)
    live_vm.read_character()
    restart_gateway(cluster)
    old_vm.read_character()
    time.sleep(2)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert (old_vm.try_write("X"), live_vm.try_write("C")) == (False, True)


def test_second_attach_passes_over_a_lost_reader(cluster, arguments):
    old_vm = cluster.start_vm("v")
    old_vm.write_block("A")
    cluster.start_vm("v", "gateway-2").write_block("B")
    reader = cluster.start_qemu(arguments)
    require_condition(reader.read_character(), "the reader cannot read")
    restart_gateway(cluster)
    reader.kill_process()
    require_condition(old_vm.read_character(), "the VM cannot read")
    for _ in range(2):
        time.sleep(2)
        cluster.run_command("volume", "attach", "v", "gateway-1")
    assert old_vm.try_write("C")


def test_attach_selects_idle_writer_again_after_another_client_has_written(cluster, arguments):
    fenced_vm, idle_vm = (start_writer(cluster, arguments, character) for character in "AB")
    restart_gateway(cluster)
    require_condition(fenced_vm.read_character(), "the fenced VM cannot read")
    cluster.run_command("volume", "attach", "v", "gateway-1")
    time.sleep(2)
    cluster.start_vm("v", "gateway-2").write_block("C")
    time.sleep(2)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert (fenced_vm.try_write("X"), idle_vm.try_write("D")) == (False, True)


def test_attach_selects_idle_writer_after_one_that_its_gateway_missed(cluster, arguments):
    fenced_vm, idle_vm = (start_writer(cluster, arguments, character) for character in "AB")
    cluster.pause("gateway-1")
    cluster.run_command("volume", "attach", "v", "gateway-1")
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    require_condition(fenced_vm.read_character(), "the fenced VM cannot read")
    time.sleep(2)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert (fenced_vm.try_write("X"), idle_vm.try_write("C")) == (False, True)
