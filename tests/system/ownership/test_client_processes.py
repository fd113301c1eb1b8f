"""A client is a process with its forked children, also for a gateway that cannot see them."""
import ctypes
import os
import signal
import subprocess
import sys
from pathlib import Path

import nbd
import pytest

from cluster import run_program, wait_until
from harness import CATENA_BINARY, IO_TIMEOUT, NbdClient
from ownership_support import (assert_only_owner_writes, assert_outdated, assert_owner_unaffected,
                               close_connections, create_volume, get_arguments, get_socket_uri,
                               restart_gateway, start_reader, start_writer, take_over_volume,
                               wait_for_connection_count, wait_until_serving)

PR_SET_NAME = 15
ADDR_NO_RANDOMIZE = 0x40000
# Connects and forks, and its parent exits. It then writes once for each line of input.
DAEMON_SCRIPT = """
import nbd, os, sys
def connect():
    handle = nbd.NBD()
    handle.connect_uri(sys.argv[1])
    return handle
handle = connect()
if os.fork():
    os._exit(0)
for line in sys.stdin:
    if line.strip() == "reconnect":
        handle = connect()
    try:
        handle.pwrite(b"D" * 4096, 0)
        print("ok", flush=True)
    except nbd.Error as error:
        print(error.errno, flush=True)
"""


@pytest.fixture(autouse=True)
def volume(cluster):
    create_volume(cluster)


class ContainedGateway:
    """Runs gateway-1 in its own PID namespace, as in a container."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.stop("gateway-1")
        cluster.exit_stack.callback(self.kill_process)
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(
            ["unshare", "--pid", "--kill-child", "--mount-proc", CATENA_BINARY, "gateway",
             "--config", self.cluster.get_node("gateway-1")["config_file"]])
        wait_until_serving(self.cluster)

    def kill_process(self):
        pid = self.process.pid
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGKILL)
        self.process.wait(IO_TIMEOUT)


def test_renamed_child_writes_beside_its_parent(cluster):
    arguments = get_arguments(cluster)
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


def test_processes_without_address_randomization_are_two_clients(cluster):
    set_personality = ctypes.CDLL(None).personality
    previous_personality = set_personality(ADDR_NO_RANDOMIZE)  # Children inherit it.
    try:
        owner, second_vm = start_writer(cluster, "N"), start_reader(cluster)
    finally:
        set_personality(previous_personality)
    assert_only_owner_writes(second_vm, owner)


def test_process_is_a_new_client_after_it_has_disconnected(cluster):
    for gateway in ("gateway-1", "gateway-2", "gateway-1"):
        client = cluster.connect_client("v", gateway)
        client.write_blocks("A", 0, 1)
        client.close_connection()
        start_writer(cluster, "B", gateway=gateway).quit_process()


def test_process_that_closed_its_socket_without_a_disconnect_stays_outdated(cluster):
    arguments = get_arguments(cluster)
    NbdClient(arguments).write_blocks("O", 0, 1)  # Dropping a handle sends no NBD_CMD_DISC.
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    for _ in range(2):
        client = NbdClient(arguments)
        with pytest.raises(nbd.Error, match="EPERM"):
            client.write_blocks("X", 0, 1)
        client.handle = nbd.NBD()
        wait_for_connection_count(cluster, 0)
    assert start_reader(cluster).read_character() == "N"


def test_disconnect_of_a_second_connection_does_not_end_a_client_that_may_return(cluster):
    """The process has not written since it lost its first connection."""
    lost_client = cluster.connect_client("v")
    lost_client.write_blocks("O", 0, 1)
    restart_gateway(cluster)
    cluster.connect_client("v").close_connection()
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    with pytest.raises(nbd.Error, match="EPERM"):
        cluster.connect_client("v").write_blocks("X", 0, 1)


def test_connection_with_unread_replies_outlasts_write_of_other_block(cluster):
    first, second = cluster.connect_client("v"), cluster.connect_client("v")
    first.write_data(b"A" * (1 << 20), 0)
    second.write_blocks("B", 1024, 1)
    cookies = [first.handle.aio_pread(nbd.Buffer(1 << 20), 0) for _ in range(12)]
    cookies.append(first.start_write(b"C" * 4096, 2048))
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_request_memory_bytes") >= 4 << 20,
               "the replies wait in the gateway")
    second.write_blocks("D", 3072, 1)
    assert all(first.wait_for_reply(cookie, IO_TIMEOUT) for cookie in cookies)


def test_hidden_process_never_writes_after_its_successor(cluster):
    gateway = ContainedGateway(cluster)
    old_vm = start_writer(cluster, "O")
    assert_outdated(start_reader(cluster))
    gateway.kill_process()
    gateway.start_process()
    new_vm = take_over_volume(cluster)
    assert_outdated(old_vm)
    assert_owner_unaffected(new_vm)


def test_volume_is_detached_after_a_hidden_process_died_unseen(cluster):
    gateway = ContainedGateway(cluster)
    machine = start_writer(cluster, "A")
    gateway.kill_process()
    machine.kill_process()
    gateway.start_process()
    wait_until(lambda: cluster.try_command("volume", "delete", "v"), "v is detached")


def test_jobs_of_fio_write_after_a_gateway_restart(cluster):
    for _ in range(2):
        run_program("fio", "--name=job", "--ioengine=nbd", f"--uri={get_socket_uri(cluster)}",
                    "--size=1M", "--rw=randwrite", "--numjobs=4")
        restart_gateway(cluster)


def test_owner_of_an_earlier_boot_is_released(cluster):
    """Its process id and start time may belong to a running process."""
    start_writer(cluster, "N")
    boot_id_path = cluster.directory / "boot_id"
    boot_id_path.write_text("00000000-0000-4000-8000-000000000001\n")
    cluster.kill("gateway-1")
    process = cluster.exit_stack.enter_context(subprocess.Popen(
        ["unshare", "--mount", "sh", "-c",
         'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path,
         CATENA_BINARY, "gateway", "--config", cluster.get_node("gateway-1")["config_file"]]))
    cluster.exit_stack.callback(process.kill)
    assert_owner_unaffected(cluster.start_vm("v", "gateway-2"))


@pytest.mark.parametrize("interrupt", [restart_gateway, close_connections])
@pytest.mark.parametrize("is_outdated", [False, True], ids=["current", "outdated"])
def test_daemon_that_inherited_its_socket_reconnects_as_the_same_client(cluster, interrupt,
                                                                        is_outdated):
    with subprocess.Popen([sys.executable, "-c", DAEMON_SCRIPT, get_socket_uri(cluster)],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as parent:
        def request_write(command):
            print(command, file=parent.stdin, flush=True)
            return parent.stdout.readline().strip()

        assert parent.wait(IO_TIMEOUT) == 0
        assert request_write("write") == "ok"
        if is_outdated:
            take_over_volume(cluster).quit_process()
        interrupt(cluster)
        assert request_write("reconnect") == ("EPERM" if is_outdated else "ok")
