"""Promises (docs/tenants.md, renaming): once the former name is free, no gateway opens the renamed
volume for a client of the next one. (docs/nbd.md): a client lasts through gateway restarts, and a
fault never fails or ends its I/O.

1. A long-running process has used volume v and closed its socket without NBD_CMD_DISC, as
   nbd_close of libnbd does. `volume rename v old` succeeds, because v has no client, and a new v is
   created. The process opens v, and silently reads and overwrites the volume `old`.
2. After `volume rename v w`, a gateway that has cached the volume still opens `v:ID`, so a VM with
   its saved arguments starts and writes. After the next gateway restart it can never reconnect: its
   I/O hangs without limit, and it stays the owner.

Cause: Gateway::volume_ids_ keeps the former name of a cached volume, and find_bound_client matches
it without comparing the volume's current name, which also overrides the config service's answer in
look_up_volume. A RELEASED session binds its process although it does not prevent the renaming.
ClientTable::add_session records the current name instead of the one that the client has used, so a
restarted gateway no longer knows the former one.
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


@pytest.mark.open_bug("closed_socket")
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


@pytest.mark.open_bug("former_name")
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
