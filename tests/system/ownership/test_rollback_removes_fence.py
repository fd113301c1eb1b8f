"""A return to an older disk must keep a fence, also one that no member has reported."""
import contextlib
import os
import socket
import subprocess
import time

import nbd
import pytest

from harness import (CONFIG_NODES, HEAL_TIMEOUT, HELD_REQUEST_TIMEOUT, NbdClient, make_block,
                     require_condition, wait_until)

MAX_SESSION_COUNT = 16


def copy_store(source_path, destination_path):
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True)


def try_write(client, character):
    """Returns whether a write of block 0 was acknowledged."""
    with contextlib.suppress(nbd.Error):
        return client.wait_for_reply(client.start_write(make_block(character), 0),
                                     HELD_REQUEST_TIMEOUT)
    return False


@pytest.mark.parametrize("trigger", ["config_outage", "closed_socket", "evicted_session",
                                     "gateway_restart", "gateway_down", "control"])
def test_fence_holds_after_confirm(start_cluster, trigger):
    """The old client writes "O", a disk image is saved, and the live VM fences the old client. The
    chain then crashes and resumes from the image, after `volume confirm`."""
    cluster = start_cluster(server_count=5)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    head, *_ = chain = cluster.get_chain("v")
    old_arguments = cluster.get_qemu_arguments("v", "gateway-1")
    old_client = NbdClient(old_arguments)
    old_client.write_data(make_block("O"), 0)
    time.sleep(1.5)  # An idle store confirms its last log group.
    copy_store(cluster.get_store_path(head), cluster.directory / "old-store")

    if trigger == "closed_socket":
        # Without NBD_CMD_DISC. The process, and so its session, remains.
        with socket.socket(fileno=os.dup(old_client.handle.aio_get_fd())) as connection:
            connection.shutdown(socket.SHUT_RDWR)
        time.sleep(1)
    live_vm = cluster.start_vm("v", "gateway-2")
    require_condition(live_vm.read_character() == "O", "the live VM cannot read")
    reader_arguments = cluster.get_qemu_arguments("v", "gateway-2")
    if trigger in ("config_outage", "evicted_session", "gateway_restart", "gateway_down"):
        cluster.kill(*CONFIG_NODES)
    live_vm.write_block("N")
    if trigger != "closed_socket":
        require_condition(not try_write(old_client, "F"), "the old client is not fenced")
    if trigger == "evicted_session":  # The members are reachable again, but list no fenced session.
        for _ in range(MAX_SESSION_COUNT):
            require_condition(cluster.start_qemu(reader_arguments).read_character() == "N",
                              "a reader cannot read")
        cluster.start(*CONFIG_NODES)
        require_condition(cluster.wait_for_health(), "not healthy after the config outage")
    time.sleep(4)  # The members report their sessions.

    cluster.kill(*chain)
    if trigger.startswith("gateway"):  # No running process knows of the live VM's write any more.
        cluster.kill("gateway-2")
    if trigger == "gateway_restart":
        cluster.start("gateway-2")
    copy_store(cluster.directory / "old-store", cluster.get_store_path(head))
    cluster.start(head, *CONFIG_NODES)
    time.sleep(3)
    require_condition(wait_until(lambda: cluster.try_command("volume", "confirm", "v", head),
                                 HEAL_TIMEOUT),
                      f"volume confirm is refused:\n{cluster.explain_volume('v')}")
    if trigger == "gateway_down":
        require_condition(old_client.read_data(0), "the volume did not resume")
        cluster.start("gateway-2")
    require_condition(live_vm.read_character() == "O", "the volume did not resume from the image")

    if trigger == "closed_socket":
        old_client = NbdClient(old_arguments)
    is_acknowledged = try_write(old_client, "X")
    character = live_vm.read_character()
    assert not is_acknowledged and character == "O", (
        f"the fenced client wrote: is_acknowledged={is_acknowledged}, "
        f"the live VM reads {character!r}")
    assert live_vm.try_write("M"), f"the live VM cannot write: output={live_vm.output!r}"
