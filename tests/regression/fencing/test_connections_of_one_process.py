"""All connections of a process and of its forked children share one session."""
import ctypes
import json
import os
import subprocess
import time

from fencing_support import restart_gateway
from harness import NbdClient, parse_qemu_arguments, require_condition

DEVICE_PATH = "/machine/peripheral-anon/device[0]/virtio-backend"
PR_SET_NAME = 15


class PausedQemu:
    def __init__(self, cluster, arguments):
        self.process = cluster.exit_stack.enter_context(subprocess.Popen(
            ["qemu-system-x86_64", "-S", "-m", "32", "-nodefaults", "-display", "none", "-qmp",
             "stdio", *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cluster.exit_stack.callback(self.process.kill)
        self.call_monitor("qmp_capabilities", {})

    def call_monitor(self, command, arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.process.stdin,
              flush=True)
        while '"return"' not in (line := self.process.stdout.readline()):
            require_condition(line and '"error"' not in line, f"{command} failed: {line}")

    def write_block(self, character):
        command = f'qemu-io -d {DEVICE_PATH} "write -P {ord(character)} 0 4k"'
        self.call_monitor("human-monitor-command", {"command-line": command})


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
