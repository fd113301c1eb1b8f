"""A second client never takes a volume from a running VM, and never writes after outdated reads."""
import os
import socket
import subprocess

import nbd
import pytest

from cluster import MIB, run_program
from harness import IO_TIMEOUT, make_block
from ownership_support import (HOLD_TIMEOUT, LOCAL_LISTENERS, assert_only_owner_writes,
                               assert_outdated, assert_owner_unaffected, assert_write_refused,
                               create_volume, get_arguments, get_owner, get_socket_uri,
                               restart_gateway, start_reader, start_writer, wait_for_owner,
                               wait_until_held)

for_both_gateways = pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])


@pytest.fixture
def owner(cluster):
    create_volume(cluster)
    return start_writer(cluster, "N")


@pytest.mark.parametrize("is_pinned", [True, False], ids=["pinned", "plain"])
@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
def test_second_start_leaves_running_vm_writable(cluster, listener, is_pinned):
    create_volume(cluster)
    owner = start_writer(cluster, "N", listener, is_pinned=is_pinned)
    for gateway in ("gateway-1", "gateway-2"):
        second_vm = start_reader(cluster, listener, gateway, is_pinned=is_pinned)
        second_vm.start_write("X")
        wait_until_held(cluster, gateway)
        assert_owner_unaffected(owner)
        assert_write_refused(second_vm)
        restart_gateway(cluster)
        assert_outdated(second_vm)
        assert_owner_unaffected(owner)


@for_both_gateways
@pytest.mark.parametrize("is_outdated", [False, True], ids=["current", "outdated"])
def test_client_writes_only_if_its_reads_are_current(cluster, owner, gateway, is_outdated):
    second_vm = start_reader(cluster, gateway=gateway)
    if is_outdated:
        owner.write_block("B")
    owner.quit_process()
    if is_outdated:
        assert_outdated(second_vm)
    else:
        assert second_vm.try_write("C"), second_vm.output


@pytest.mark.parametrize("command", ["discard 0 4k", "write -z 0 4k", "write -z -u 0 4k"])
def test_trim_and_zero_write_need_ownership(cluster, owner, command):
    second_vm = start_reader(cluster)
    second_vm.send_command(command)
    wait_until_held(cluster)
    assert_owner_unaffected(owner)
    assert_write_refused(second_vm)


def test_client_that_connected_before_the_last_writer_never_writes(cluster):
    create_volume(cluster)
    earlier_vm = cluster.start_vm("v")
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    assert_outdated(earlier_vm)
    assert earlier_vm.read_character() == "N"


@for_both_gateways
@pytest.mark.parametrize("ending", ["quit", "kill"])
def test_migration_target_writes_once_the_source_has_ended(cluster, owner, gateway, ending):
    target = cluster.start_vm("v", gateway)
    assert target.send_command("read 0 512") and target.wait_for_prompt(IO_TIMEOUT)
    owner.write_block("B")
    target.start_write("C")
    wait_until_held(cluster, gateway)
    if ending == "quit":
        owner.quit_process()
    else:
        owner.kill_process()
    assert target.wait_for_write(IO_TIMEOUT) and target.read_character() == "C", target.output


def test_idle_migration_target_never_writes_after_a_third_client(cluster, owner):
    """The third client has connected before the target, and writes before its first access."""
    third_vm = cluster.start_vm("v")
    target = cluster.start_vm("v", "gateway-2")
    owner.quit_process()
    third_vm.write_block("C")
    third_vm.quit_process()
    assert_outdated(target)


def test_only_one_of_several_held_clients_acquires_the_volume(cluster, owner):
    machines = [start_reader(cluster, gateway=f"gateway-{index}") for index in (1, 1, 2, 2)]
    for machine, character in zip(machines, "ABCD"):
        machine.start_write(character)
    for gateway in ("gateway-1", "gateway-2"):
        wait_until_held(cluster, gateway, client_count=2)
    owner.quit_process()
    results = [machine.wait_for_write(IO_TIMEOUT) for machine in machines]
    assert results.count(True) == 1
    assert {machine.read_character() for machine in machines} == {"ABCD"[results.index(True)]}


@for_both_gateways
def test_held_write_of_a_killed_client_is_dropped(cluster, owner, gateway):
    second_vm = start_reader(cluster, gateway=gateway)
    second_vm.start_write("X")
    wait_until_held(cluster, gateway)
    second_vm.kill_process()
    wait_until_held(cluster, gateway, client_count=0)
    owner.quit_process()
    assert_owner_unaffected(cluster.start_vm("v", gateway))


def test_write_beside_an_idle_owner_fails_with_the_owner_and_the_remedy(cluster, owner):
    """After the gateway's restart, the idle owner has no connection."""
    restart_gateway(cluster)
    second_vm = start_reader(cluster, gateway="gateway-2")
    second_vm.start_write("X")
    assert_write_refused(second_vm, HOLD_TIMEOUT)
    log = cluster.wait_for_log("gateway-2", "first failed request")
    assert f"pid {owner.process.pid} on {socket.gethostname()}" in log
    assert "catena volume attach v gateway-2" in log
    owner.quit_process()
    assert second_vm.try_write("B"), second_vm.output


def test_outdated_client_learns_the_writer_and_the_remedy(cluster, owner):
    client = cluster.connect_client("v", "gateway-2")
    client.read_data(0)
    owner.write_block("B")
    messages = []
    client.handle.set_debug_callback(lambda context, message: messages.append(message))
    client.handle.set_debug(True)
    with pytest.raises(nbd.Error, match="EPERM"):
        client.write_data(make_block("X"), 0)
    client.handle.set_debug(False)
    (message,) = (message for message in messages if "outdated" in message)
    assert f"pid {owner.process.pid} on {socket.gethostname()}" in message
    assert "catena volume handover v gateway-2" in message


def test_commands_name_the_owner(cluster, owner):
    wait_for_owner(cluster, owner)
    pid, host = owner.process.pid, get_owner(cluster)["host"]
    description = f"pid {pid} on {host} (gateway-1)"
    assert host == socket.gethostname()
    assert get_owner(cluster) == {"gateway": "gateway-1", "host": host, "pid": pid,
                                  "description": description}
    assert description in cluster.run_command("volume", "show", "v")
    result = cluster.run("volume", "qemu-args", "v")
    assert "warning" in result.stderr and description in result.stderr
    assert "warning" not in result.stdout

    start_reader(cluster)
    owner.quit_process()
    wait_for_owner(cluster, None)
    assert cluster.run("volume", "qemu-args", "v").stderr == ""


@for_both_gateways
@pytest.mark.parametrize("program", [["nbdcopy"], ["qemu-img", "convert", "-n", "-f", "raw"]],
                         ids=["nbdcopy", "qemu-img"])
def test_copy_cannot_overwrite_a_running_vm(cluster, owner, gateway, program):
    image = cluster.directory / "image"
    image.write_bytes(b"X" * 16 * MIB)
    with subprocess.Popen([*program, image, get_socket_uri(cluster, gateway)],
                          stderr=subprocess.PIPE, text=True) as process:
        cluster.exit_stack.callback(process.kill)
        wait_until_held(cluster, gateway)
        assert_owner_unaffected(owner)
        assert "not permitted" in process.communicate(timeout=IO_TIMEOUT)[1]
    assert process.returncode != 0
    owner.quit_process()
    assert cluster.connect_client("v").read_data(0, 4096) == make_block("N").ljust(16 * MIB, b"\0")


def test_held_copies_leave_memory_for_large_writes_of_the_owner(start_cluster):
    cluster = start_cluster(capacity="256M")
    cluster.run_command("volume", "create", "v", "--size", "128M")
    owner = start_writer(cluster, "N")
    image = cluster.directory / "image"
    image.write_bytes(b"X" * 128 * MIB)
    for _ in range(4):
        process = cluster.exit_stack.enter_context(subprocess.Popen(
            ["nbdcopy", "--request-size=33554432", image, get_socket_uri(cluster)]))
        cluster.exit_stack.callback(process.kill)
    wait_until_held(cluster, client_count=4)
    assert owner.send_command("write 0 32M") and owner.wait_for_prompt(IO_TIMEOUT)
    assert "wrote" in owner.output


def test_tools_write_one_after_another(cluster):
    create_volume(cluster)
    image, copy = cluster.directory / "image", cluster.directory / "copy"
    uris = [get_socket_uri(cluster), get_socket_uri(cluster, "gateway-2"), cluster.get_nbd_uri("v")]
    for index in range(6):
        first_uri, second_uri, third_uri = (uris[(index + step * (index // 3)) % 3]
                                            for step in range(3))
        for command in (["qemu-img", "convert", "-n", "-f", "raw", image, first_uri],
                        ["nbdcopy", "--connections=4", "--threads=4", image, second_uri]):
            image.write_bytes(os.urandom(16 * MIB))
            run_program(*command)
            run_program("nbdcopy", third_uri, copy)
            assert copy.read_bytes() == image.read_bytes()
        run_program("fio", "--name=jobs", "--ioengine=nbd", "--rw=randwrite", "--numjobs=4",
                    f"--uri={third_uri}", "--size=256k", "--offset_increment=1M",
                    "--verify=crc32c", "--verify_state_save=0")


def test_more_clients_than_table_entries_change_no_right(cluster, owner):
    outdated_vm = start_reader(cluster)
    owner.write_block("N")
    target = cluster.start_vm("v", "gateway-2")
    arguments = [get_arguments(cluster, gateway=f"gateway-{index}") for index in (1, 2)]
    readers = [cluster.start_qemu(arguments[index % 2]) for index in range(40)]
    assert {reader.read_character() for reader in readers} == {"N"}
    restart_gateway(cluster)
    assert_only_owner_writes(readers[0], owner)
    owner.quit_process()
    assert_outdated(outdated_vm)
    assert target.try_write("T"), target.output
