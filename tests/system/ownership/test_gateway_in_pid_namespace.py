"""The clients of a gateway in its own PID namespace, as in a container."""
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import (CATENA_BINARY, HELD_REQUEST_TIMEOUT, IO_TIMEOUT, parse_qemu_arguments,
                     require_condition, wait_until)

for_namespaces = pytest.mark.parametrize("has_pid_namespace", [True, False],
                                         ids=["trigger", "control"])


class GatewayProcess:
    """Runs gateway-1 of `cluster` with its generated node.toml. It needs root."""

    def __init__(self, cluster, has_pid_namespace):
        options = parse_qemu_arguments(cluster.get_qemu_arguments("v"))[1]
        self.uri = f"nbd+unix:///v?socket={options['server']['path']}"
        prefix = ["unshare", "--pid", "--kill-child", "--mount-proc"] if has_pid_namespace else []
        self.arguments = [*prefix, CATENA_BINARY, "gateway", "--config",
                          cluster.get_node("gateway-1")["config_file"]]
        cluster.stop("gateway-1")
        cluster.exit_stack.callback(self.kill_process)
        self.start_process()

    def is_serving(self):
        return subprocess.run(["nbdinfo", "--list", self.uri], capture_output=True).returncode == 0

    def start_process(self):
        self.process = subprocess.Popen(self.arguments, stderr=subprocess.DEVNULL)
        require_condition(wait_until(self.is_serving, IO_TIMEOUT), "gateway-1 does not serve")

    def kill_process(self):
        pid = self.process.pid
        child_pids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        os.kill(int(child_pids[0]) if child_pids else pid, signal.SIGKILL)
        self.process.wait(IO_TIMEOUT)


def assert_later_vm_stays_writer(cluster, qemu_arguments, restart_gateway):
    old_vm = cluster.start_qemu(qemu_arguments)
    old_vm.write_block("O")
    restart_gateway()  # QEMU reconnects only with its next request.
    new_vm = cluster.start_qemu(qemu_arguments)
    new_vm.write_block("N")
    is_old_write_acknowledged = old_vm.try_write("X", HELD_REQUEST_TIMEOUT)
    character = new_vm.read_character()
    can_new_vm_write = new_vm.try_write("M")
    assert (is_old_write_acknowledged, character, can_new_vm_write) == (False, "N", True)


@for_namespaces
def test_later_vm_fences_idle_vm_after_gateway_restart(cluster, has_pid_namespace):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    gateway = GatewayProcess(cluster, has_pid_namespace)

    def restart_gateway():
        gateway.kill_process()
        gateway.start_process()

    assert_later_vm_stays_writer(cluster, cluster.get_qemu_arguments("v"), restart_gateway)


@for_namespaces
@pytest.mark.open_bug("trigger")
def test_fio_jobs_write_through_unix_socket(cluster, has_pid_namespace):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    gateway = GatewayProcess(cluster, has_pid_namespace)
    result = subprocess.run(
        ["fio", "--name=job", "--ioengine=nbd", f"--uri={gateway.uri}", "--size=16M",
         "--rw=randwrite", "--numjobs=2"], capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stderr


@for_namespaces
@pytest.mark.open_bug("trigger")
def test_volume_is_detached_after_its_client_died_unseen(cluster, has_pid_namespace):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    gateway = GatewayProcess(cluster, has_pid_namespace)
    machine = cluster.start_vm("v")
    machine.write_block("A")
    gateway.kill_process()
    machine.kill_process()
    gateway.start_process()
    assert wait_until(lambda: cluster.try_command("volume", "delete", "v"), 15)


def test_attach_selects_idle_hidden_writer(cluster):
    cluster.run_command("volume", "create", "v", "--size", "16M")
    GatewayProcess(cluster, has_pid_namespace=True)
    old_vm, live_vm = cluster.start_vm("v"), cluster.start_vm("v")
    live_vm.write_block("B")
    cluster.run_command("volume", "resize", "v", "--size", "32M", "--reconnect")
    time.sleep(1)
    require_condition(not old_vm.try_write("X"), "the old VM is not fenced")
    time.sleep(1)
    cluster.run_command("volume", "attach", "v", "gateway-1")
    assert (old_vm.try_write("X"), live_vm.try_write("C")) == (False, True)


@pytest.mark.parametrize("options", [(), ("--local",)], ids=["trigger", "control"])
def test_later_tls_vm_fences_idle_vm_after_gateway_restart(cluster, options):
    """The same overwrite for remote TLS clients, with an ordinary gateway."""
    key_path = cluster.directory / "tls" / "keys.psk"
    key_path.parent.mkdir()
    cluster.run_command("tenant", "create", "acme")
    cluster.run_command("credential", "create", "host", "--tenant", "acme", "--psk-file", key_path)
    cluster.run_command("volume", "create", "v", "--size", "16M", "--tenant", "acme")

    def restart_gateway():
        cluster.stop("gateway-1")
        cluster.start("gateway-1")
        require_condition(cluster.wait_for_health(), "not healthy after the restart of gateway-1")

    assert_later_vm_stays_writer(
        cluster, cluster.get_qemu_arguments("v", "gateway-1", "--tls-dir", key_path.parent,
                                            "--psk-identity", "host", *options), restart_gateway)
