"""Each worker of a program stays outdated after the program has exited and the gateway restarted.
"""
import subprocess
import sys

import pytest

from harness import IO_TIMEOUT, require_condition
from ownership_support import (create_volume, get_socket_uri, restart_gateway, start_writer,
                               wait_for_owner)

# The worker with the index of the second argument reconnects at a line of input.
PROGRAM = """
import os, select, sys, nbd
def connect():
    handle = nbd.NBD()
    handle.connect_uri(sys.argv[1])
    return handle
for index in range(2):
    ready_input, ready_output = os.pipe()
    if os.fork() == 0:
        first_handle = connect()
        first_handle.pread(4096, 0)
        os.write(ready_output, b"x")
        if index != int(sys.argv[2]):
            poller = select.poll()
            poller.register(0, select.POLLHUP)
            poller.poll()
        elif sys.stdin.readline():
            try:
                connect().pwrite(b"X" * 4096, 0)
                print("written", flush=True)
            except nbd.Error as error:
                print(error.errno, flush=True)
        os._exit(0)
    os.read(ready_input, 1)
"""


@pytest.mark.parametrize("worker_index", [1, 0], ids=["second_worker", "control"])
def test_worker_stays_outdated(cluster, worker_index):
    create_volume(cluster)
    process = cluster.exit_stack.enter_context(subprocess.Popen(
        [sys.executable, "-c", PROGRAM, get_socket_uri(cluster), str(worker_index)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    require_condition(process.wait(IO_TIMEOUT) == 0, "the workers have not started")
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    wait_for_owner(cluster, None)
    restart_gateway(cluster)

    print(file=process.stdin, flush=True)
    result = process.stdout.readline().strip()

    assert (result, cluster.start_vm("v").read_character()) == ("EPERM", "N")
