"""The former name of a volume opens it neither for a new machine nor for a process that has used
it.
"""
import nbd
import pytest

from harness import make_block, require_condition, wait_until
from ownership_support import create_volume, get_arguments, get_socket_uri, restart_gateway

RESUME_TIMEOUT = 40


def open_volume(cluster):
    handle = nbd.NBD()
    handle.connect_uri(get_socket_uri(cluster))
    return handle


@pytest.mark.parametrize("sends_disconnect", [False, True], ids=["closed_socket", "control"])
def test_reused_name_does_not_open_the_renamed_volume(cluster, sends_disconnect):
    create_volume(cluster)
    handle = open_volume(cluster)
    handle.pwrite(make_block("O"), 0)
    if sends_disconnect:
        handle.shutdown()
    del handle
    cluster.run_command("volume", "rename", "v", "old")
    require_condition(
        wait_until(lambda: cluster.try_command("volume", "create", "v", "--size", "32M"), 30),
        "the former name is not free")

    try:
        handle = open_volume(cluster)
        handle.pwrite(make_block("N"), 0)
        handle.shutdown()
    except nbd.Error:
        pass  # A refusal loses nothing.

    assert cluster.start_vm("old").read_character() == "O", "the write to v has overwritten old"


@pytest.mark.parametrize("uses_saved_arguments", [True, False], ids=["former_name", "control"])
def test_vm_that_has_started_survives_a_gateway_restart(cluster, uses_saved_arguments):
    create_volume(cluster)
    arguments = get_arguments(cluster)
    machine = cluster.start_qemu(arguments)
    machine.write_block("A")
    machine.quit_process()
    cluster.run_command("volume", "rename", "v", "w")
    require_condition(
        wait_until(lambda: cluster.try_command("volume", "create", "v", "--size", "32M"), 30),
        "the former name is not free")

    machine = cluster.start_qemu(
        arguments if uses_saved_arguments else get_arguments(cluster, volume="w"))
    if uses_saved_arguments and not machine.is_open:
        return  # A refusal at the start is correct.
    machine.write_block("B")
    restart_gateway(cluster)

    assert machine.try_write("C", RESUME_TIMEOUT), f"no reply within {RESUME_TIMEOUT} s"
