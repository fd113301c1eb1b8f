"""An outdated process stays outdated on a second gateway of its host."""
import contextlib
import os
import subprocess
import sys

import nbd
import pytest

from cluster import wait_until
from harness import IO_TIMEOUT, require_condition
from ownership_support import (create_volume, get_runtime_directory, get_socket_uri, start_reader,
                               start_writer, wait_for_owner)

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


@pytest.mark.open_bug("other_gateway")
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
    if gateway == "gateway-2":
        directory = get_runtime_directory(cluster)
        wait_until(lambda: not any(names for path, _, names in os.walk(directory)
                                   if path != str(directory)), "gateway-1 lists no client")
    with contextlib.suppress(nbd.Error):
        second.write_blocks("X", 0, 1)

    assert start_reader(cluster).read_character() == "N"


@pytest.mark.open_bug("unprivileged")
@pytest.mark.parametrize("gateway, may_trace",
                         [("gateway-2", False), ("gateway-1", False), ("gateway-2", True)],
                         ids=["unprivileged", "control_same_gateway", "control_privileged"])
def test_outdated_daemon_cannot_write_through_second_gateway(cluster, gateway, may_trace):
    """Under systemd a gateway may not trace its clients."""
    if not may_trace:
        cluster.stop("gateway-1", "gateway-2")
        subprocess.run(["setpriv", "--bounding-set=-sys_ptrace", cluster.binary, "dev", "start",
                        "--dir", cluster.directory, "gateway-1", "gateway-2"], check=True)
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
