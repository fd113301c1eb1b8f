"""A new client starts after the requests that an exited client has sent before NBD_CMD_DISC."""
import subprocess
import sys

import pytest

from harness import HEAL_TIMEOUT, wait_until
from ownership_support import (create_volume, get_arguments, get_socket_uri, start_reader,
                               wait_for_connection_count)

PROGRAM = """
import os, struct, sys, nbd
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
def encode_request(command, length):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 1, 0, length)
if sys.argv[3] == "True":
    os.write(handle.aio_get_fd(), encode_request(1, 1) + b"A")
os.write(handle.aio_get_fd(), encode_request(0, 1024) * int(sys.argv[2])
         + encode_request(1, 4096) + b"A" * 4096 + encode_request(2, 0))
os._exit(0)
"""


@pytest.mark.parametrize("read_count, has_failed_write", [(1500, False), (1500, True), (0, False)],
                         ids=["first_write", "after_failed_write", "control"])
def test_successor_writes(cluster, read_count, has_failed_write):
    create_volume(cluster)
    cluster.run_command("volume", "update", "v", "--iops-limit", 300, "--burst-seconds", 0)
    arguments = get_arguments(cluster)
    subprocess.run([sys.executable, "-c", PROGRAM, get_socket_uri(cluster), str(read_count),
                    str(has_failed_write)], check=True)

    successor = cluster.start_qemu(arguments)
    first_character = successor.read_character()
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_connections") == 1, HEAL_TIMEOUT)

    assert (successor.read_character(), successor.try_write("N")) == (first_character, True)


def test_successor_on_another_gateway_writes(cluster):
    """The chain cannot know of a first write that the first gateway has not read."""
    create_volume(cluster)
    cluster.run_command("volume", "update", "v", "--iops-limit", 1, "--burst-seconds", 0)
    subprocess.run([sys.executable, "-c", PROGRAM, get_socket_uri(cluster), "1500", "False"],
                   check=True)
    successor = start_reader(cluster, gateway="gateway-2")
    cluster.run_command("volume", "update", "v", "--iops-limit", 0)
    wait_for_connection_count(cluster, 0)

    assert successor.try_write("N"), successor.output
