"""An outdated process stays outdated on a second gateway of its host."""
import contextlib
import subprocess
import sys

import nbd
import pytest

from harness import IO_TIMEOUT, require_condition
from ownership_support import (create_volume, get_arguments, get_socket_uri, start_reader,
                               start_writer, wait_for_connection_count, wait_for_owner)
from test_restarted_daemon_is_outdated import (QemuProcess, assert_machine_writes,
                                               start_first_machine)

# Writes "O" and becomes a daemon. After a line of input it writes "X" on a second connection.
DAEMON_PROGRAM = """
import nbd, os, sys
first, second = nbd.NBD(), nbd.NBD()
first.connect_uri(sys.argv[1])
first.pwrite(b"O" * 4096, 0)
if os.fork():
    os._exit(0)
sys.stdin.readline()
second.connect_uri(sys.argv[2])
try:
    second.pwrite(b"X" * 4096, 0)
    print("written")
except nbd.Error as error:
    print(error.errno)
"""


def restart_without_tracing(cluster, *gateways):
    cluster.stop(*gateways)
    subprocess.run(["setpriv", "--bounding-set=-sys_ptrace", cluster.binary, "dev", "start",
                    "--dir", cluster.directory, *gateways], check=True)


@pytest.mark.parametrize("gateway", ["gateway-2", "gateway-1"], ids=["other_gateway", "control"])
def test_outdated_process_connects_again_before_it_disconnects(cluster, gateway):
    """The process always has an open connection, so it never becomes a new client."""
    create_volume(cluster)
    first = cluster.connect_client("v")
    first.write_blocks("O", 0, 1)
    cluster.run_command("volume", "attach", "v", "gateway-2")
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    wait_for_owner(cluster, None)

    second = cluster.connect_client("v", gateway)
    first.handle.shutdown()
    wait_for_connection_count(cluster, int(gateway == "gateway-1"))
    with contextlib.suppress(nbd.Error):
        second.write_blocks("X", 0, 1)

    assert start_reader(cluster).read_character() == "N"


@pytest.mark.parametrize("gateway, may_trace",
                         [("gateway-2", False), ("gateway-1", False), ("gateway-2", True)],
                         ids=["unprivileged", "control_same_gateway", "control_privileged"])
def test_outdated_daemon_cannot_write_through_second_gateway(cluster, gateway, may_trace):
    """Under systemd a gateway may not trace its clients."""
    if not may_trace:
        restart_without_tracing(cluster, "gateway-1", "gateway-2")
    create_volume(cluster)
    parent = cluster.exit_stack.enter_context(subprocess.Popen(
        [sys.executable, "-c", DAEMON_PROGRAM, get_socket_uri(cluster),
         get_socket_uri(cluster, gateway)], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    require_condition(parent.wait(IO_TIMEOUT) == 0, "the first write failed")
    cluster.run_command("volume", "attach", "v", "gateway-2")
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    wait_for_owner(cluster, None)

    output = parent.communicate(b"\n", IO_TIMEOUT)[0].strip()

    assert (output, start_reader(cluster).read_character()) == (b"EPERM", "N")


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_read_that_follows_the_second_connect_counts(cluster, gateway):
    """The other client is older than both connections, so only the read outdates the process."""
    create_volume(cluster)
    owner = start_writer(cluster, "O")
    second = cluster.connect_client("v", "gateway-2")
    first = cluster.connect_client("v")
    first.read_data(0, 2)
    owner.write_block("N")
    owner.quit_process()
    first.handle.shutdown()
    wait_for_owner(cluster, None)

    writer = second if gateway == "gateway-2" else cluster.connect_client("v")
    with pytest.raises(nbd.Error, match="EPERM"):
        writer.write_blocks("X", 0, 1)


def test_process_that_is_outdated_without_an_access_cannot_write(cluster):
    """It may be the target of a migration."""
    create_volume(cluster)
    first = cluster.connect_client("v")
    start_writer(cluster, "N").quit_process()
    wait_for_owner(cluster, None)

    second = cluster.connect_client("v", "gateway-2")
    for client in (second, first):
        with pytest.raises(nbd.Error, match="EPERM"):
            client.write_blocks("X", 0, 1)


def test_later_daemon_is_no_fork_of_a_dead_gateways_client(cluster):
    restart_without_tracing(cluster, "gateway-2")
    _, first_machine = start_first_machine(cluster, is_daemon=True)
    cluster.kill("gateway-1")
    first_machine.kill_process()
    cluster.run_command("volume", "attach", "v", "gateway-2")
    arguments = get_arguments(cluster, gateway="gateway-2")
    presumed_fork = QemuProcess(cluster, "second")
    presumed_fork.add_disk(arguments)
    presumed_fork.kill_process()
    start_writer(cluster, "N", gateway="gateway-2").quit_process()

    assert_machine_writes(cluster, QemuProcess(cluster, "third"), arguments)
