"""A daemon that has inherited its socket stays outdated on any later connection.

The program connects, forks and exits, as `nbd-client -persist` does.
"""
import subprocess
import sys
import time

import pytest

from harness import IO_TIMEOUT, require_condition
from ownership_support import create_volume, get_socket_uri, start_writer, wait_for_owner

# Each line of input starts its next step.
PROGRAM = """
import os, sys, nbd
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
if sys.argv[2] == "True" and os.fork() != 0:
    os._exit(0)
handle.pwrite(b"A" * 4096, 0)
print("written", flush=True)
input()
first_handle = handle if sys.argv[3] == "True" else None
del handle
print("closed", flush=True)
input()
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
try:
    handle.pwrite(b"X" * 4096, 0)
    print("written", flush=True)
except nbd.Error as error:
    print(error.errno, flush=True)
"""


def run_step(process):
    print(file=process.stdin, flush=True)
    return process.stdout.readline().strip()


@pytest.mark.parametrize("keeps_socket", [False, True], ids=["reconnect", "second_connection"])
@pytest.mark.parametrize("is_daemon", [True, False], ids=["daemon", "control"])
def test_client_stays_outdated(cluster, is_daemon, keeps_socket):
    create_volume(cluster)
    process = cluster.exit_stack.enter_context(subprocess.Popen(
        [sys.executable, "-c", PROGRAM, get_socket_uri(cluster), str(is_daemon), str(keeps_socket)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    require_condition(process.stdout.readline() == "written\n", "the first write failed")
    if is_daemon:
        process.wait(IO_TIMEOUT)
    require_condition(run_step(process) == "closed", "the socket was not closed")

    if keeps_socket:
        cluster.run_command("volume", "attach", "v", "gateway-2")
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    wait_for_owner(cluster, None)
    time.sleep(1)  # The gateway looks for the process every 250 ms.

    result = run_step(process)
    assert (result, cluster.start_vm("v").read_character()) == ("EPERM", "N")
