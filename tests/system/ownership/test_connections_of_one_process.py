"""All connections of a process and of its forked children share one session."""
import ctypes
import os
import time

import nbd

from fencing_support import PausedQemu, restart_gateway
from harness import NbdClient, parse_qemu_arguments, require_condition, wait_until

PR_SET_NAME = 15


def test_fence_outlasts_second_connection_while_first_is_lost(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    arguments = cluster.get_qemu_arguments("v")
    fenced_vm = PausedQemu(cluster, arguments)
    fenced_vm.write_block("A")
    live_vm = cluster.start_vm("v", "gateway-2")
    require_condition(live_vm.read_character() == "A", "the first VM has not written")
    live_vm.write_block("B")
    restart_gateway(cluster)
    fenced_vm.call_monitor("blockdev-add", {**parse_qemu_arguments(arguments)[1],
                                            "node-name": "inspect", "read-only": True})
    fenced_vm.call_monitor("blockdev-del", {"node-name": "inspect"})
    time.sleep(0.5)
    fenced_vm.write_block("X")
    assert (live_vm.read_character(), live_vm.try_write("C")) == ("B", True)


def test_renamed_child_does_not_fence_its_parent(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    arguments = cluster.get_qemu_arguments("v")
    parent = cluster.connect_client("v")
    parent.write_blocks("A", 0, 1)
    if (pid := os.fork()) == 0:
        try:
            ctypes.CDLL(None).prctl(PR_SET_NAME, b"worker", 0, 0, 0)
            NbdClient(arguments).write_blocks("B", 0, 1)
        finally:
            os._exit(0)
    os.waitpid(pid, 0)
    assert parent.read_data(0)[:1] == b"B"
    parent.write_blocks("C", 0, 1)


def test_process_writes_unused_volume_after_reading_through_gateway_restart(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    cluster.connect_client("v").write_blocks("A", 0, 1)
    restart_gateway(cluster)
    cluster.connect_client("v").close_connection()
    other_vm = cluster.start_vm("v", "gateway-2")
    other_vm.write_block("B")
    other_vm.quit_process()
    wait_until(lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"], 30)
    client = cluster.connect_client("v")
    client.write_blocks("C", 0, 1)
    assert client.read_data(0)[:1] == b"C"


def test_connection_with_unread_replies_outlasts_write_of_other_block(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    first, second = cluster.connect_client("v"), cluster.connect_client("v")
    first.write_data(b"A" * (1 << 20), 0)
    second.write_blocks("B", 1024, 1)
    cookies = [first.handle.aio_pread(nbd.Buffer(1 << 20), 0) for _ in range(12)]
    cookies.append(first.start_write(b"C" * 4096, 2048))
    time.sleep(0.1)
    second.write_blocks("D", 3072, 1)
    assert all(first.wait_for_reply(cookie, 30) for cookie in cookies)
