"""A fenced VM stays fenced if it reconnects while the gateway is out of file descriptors."""
import os
import resource
import socket
import time

import pytest

from harness import HELD_REQUEST_TIMEOUT, parse_qemu_arguments, require_condition

DESCRIPTOR_LIMIT = 256


@pytest.mark.parametrize("free_descriptor_count", [1, 8], ids=["trigger", "control"])
def test_fenced_vm_stays_fenced(cluster, free_descriptor_count):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    fenced_vm = cluster.start_vm("v", "gateway-1")
    fenced_vm.write_block("O")
    current_vm = cluster.start_vm("v", "gateway-2")
    current_vm.write_block("N")
    require_condition(not fenced_vm.try_write("X"), "the older VM is not fenced")
    cluster.run_command("volume", "resize", "v", "--size", "32M", "--reconnect")
    time.sleep(3)

    # Other connections use up the gateway's descriptors, and then some of them close.
    pid = cluster.get_node("gateway-1")["pid"]
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    socket_path = parse_qemu_arguments(cluster.get_qemu_arguments("v"))[1]["server"]["path"]
    connections = []
    while len(os.listdir(f"/proc/{pid}/fd")) < DESCRIPTOR_LIMIT - free_descriptor_count:
        connections.append(cluster.exit_stack.enter_context(socket.socket(socket.AF_UNIX)))
        connections[-1].connect(socket_path)
        connections[-1].recv(18)
    fenced_vm.start_write("X")  # QEMU reconnects with this request.
    time.sleep(2)
    for connection in connections:
        connection.close()

    is_acknowledged = fenced_vm.wait_for_write(HELD_REQUEST_TIMEOUT)
    character = current_vm.read_character()
    assert (is_acknowledged, character, current_vm.try_write("M")) == (False, "N", True)
