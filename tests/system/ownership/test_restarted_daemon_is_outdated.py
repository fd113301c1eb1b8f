"""A daemon that is presumed to be a killed machine's fork is not outdated by that machine's writes.
"""
import contextlib
import json
import os
import signal
import socket
import subprocess
import time

import pytest

from harness import IO_TIMEOUT, make_block, require_condition, wait_until
from ownership_support import create_volume, get_arguments, start_writer, wait_until_serving

WRITE_TIMEOUT = 10


class QemuProcess:
    """A QEMU without a guest or a disk. Only `extra_arguments` change its command line's size."""

    def __init__(self, cluster, name, is_daemon=True, extra_arguments=()):
        name = name.ljust(10, "_")
        monitor_path, pid_path = (cluster.directory / f"{name}.{kind}" for kind in ("qmp", "pid"))
        process = subprocess.Popen(
            ["qemu-system-x86_64", "-S", "-m", "32", "-nodefaults", "-display", "none",
             "-qmp", f"unix:{monitor_path},server=on,wait=off", "-pidfile", pid_path,
             *(["-daemonize"] if is_daemon else ["-no-reboot"]), *extra_arguments],
            stdout=subprocess.DEVNULL)
        cluster.exit_stack.callback(process.wait)
        connection = cluster.exit_stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.settimeout(IO_TIMEOUT)
        require_condition(
            wait_until(lambda: connection.connect_ex(str(monitor_path)) == 0, IO_TIMEOUT),
            f"{name} has no monitor")
        self.process = process
        self.pid = int(pid_path.read_text())
        cluster.exit_stack.callback(self.kill_process)
        self.monitor = connection.makefile("r")
        self.connection = connection
        self.call_monitor("qmp_capabilities", {})

    def call_monitor(self, command, arguments):
        self.connection.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        while '"return"' not in (line := self.monitor.readline()):
            require_condition(line and '"error"' not in line, f"{command} failed: {line}")

    def add_disk(self, qemu_arguments):
        options = json.loads(qemu_arguments[qemu_arguments.index("-blockdev") + 1])
        self.call_monitor("blockdev-add", {**options, "node-name": "disk"})

    def write_block(self, character):
        """QEMU does not report the result."""
        self.call_monitor("human-monitor-command",
                          {"command-line": f'qemu-io disk "write -P {ord(character)} 0 4k"'})

    def kill_process(self):
        if self.pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)
            self.process.wait()
            self.pid = None


def start_unprivileged_gateway(cluster):
    subprocess.run(["setpriv", "--bounding-set=-sys_ptrace", cluster.binary, "dev", "start",
                    "--dir", cluster.directory, "gateway-1"], check=True)
    wait_until_serving(cluster)


def start_first_machine(cluster, is_daemon):
    """Returns the disk's arguments, and a machine that has written it."""
    cluster.stop("gateway-1")
    start_unprivileged_gateway(cluster)
    create_volume(cluster)
    arguments = get_arguments(cluster)
    machine = QemuProcess(cluster, "first", is_daemon)
    machine.add_disk(arguments)
    machine.write_block("A")
    return arguments, machine


def assert_machine_writes(cluster, machine, arguments):
    time.sleep(2)  # The gateway looks for exited processes every 250 ms.
    machine.add_disk(arguments)
    machine.write_block("B")

    data = cluster.connect_client("v", "gateway-2").read_data(0)
    log = (cluster.directory / "logs/gateway-1.log").read_text()
    is_written = data == make_block("B")
    assert is_written, [line for line in log.splitlines() if "failed request" in line]


@pytest.mark.parametrize("has_other_machine", [True, False], ids=["other_machine", "control"])
def test_machine_that_restarts_while_its_gateway_is_down_writes(cluster, has_other_machine):
    arguments, first_machine = start_first_machine(cluster, is_daemon=True)
    if has_other_machine:
        QemuProcess(cluster, "unrelated")

    cluster.kill("gateway-1")
    first_machine.kill_process()
    second_machine = QemuProcess(cluster, "second")
    start_unprivileged_gateway(cluster)

    assert_machine_writes(cluster, second_machine, arguments)


@pytest.mark.parametrize("has_other_machine", [True, False], ids=["other_machine", "control"])
def test_running_machine_takes_the_disk_of_a_killed_one(cluster, has_other_machine):
    arguments, first_machine = start_first_machine(cluster, is_daemon=False)
    if has_other_machine:
        QemuProcess(cluster, "unrelated")
    second_machine = QemuProcess(cluster, "second")

    first_machine.kill_process()

    assert_machine_writes(cluster, second_machine, arguments)


@pytest.mark.open_bug("same_size")
@pytest.mark.parametrize("extra_arguments", [["-name", "other"], []],
                         ids=["other_size", "same_size"])
def test_unrelated_daemon_is_not_outdated_as_the_fork_of_a_killed_machine(cluster, extra_arguments):
    arguments, first_machine = start_first_machine(cluster, is_daemon=False)
    daemon = QemuProcess(cluster, "unrelated", extra_arguments=extra_arguments)
    first_machine.kill_process()
    start_writer(cluster, "N", gateway="gateway-2").quit_process()

    assert_machine_writes(cluster, daemon, arguments)
