"""The waiting reads of a client that has disconnected and exited do not hold a new client."""
import subprocess
import sys

import pytest

from clone_support import create_parent, create_separate_clone
from harness import make_block
from volume_support import write_volume

READ_TIMEOUT = 25
READER_SCRIPT = """
import nbd, os, sys
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
handle.pread(4096, 0)
for index in range(1, int(sys.argv[2]) + 1):
    handle.aio_pread(nbd.Buffer(1 << 20), index << 20)
handle.aio_disconnect(0)
handle.poll(500)
os._exit(0)
"""


@pytest.mark.parametrize("read_count", [16, 1], ids=["backlog", "control"])
def test_new_client_starts_after_exited_reader(start_cluster, read_count):
    """The gateway stops reading a connection at 8 MiB of unanswered requests."""
    cluster = start_cluster(6, settings=["recovery.rebalance=false"])
    create_parent(cluster, "32M")
    create_separate_clone(cluster)
    write_volume(cluster, "clone", make_block("A"))
    cluster.kill(*cluster.get_chain("parent"))  # Only the reads of inherited blocks wait.
    uri = f"nbd+unix:///clone?socket={cluster.get_node('gateway-1')['nbd_socket']}"
    subprocess.run([sys.executable, "-c", READER_SCRIPT, uri, str(read_count)], check=True)

    machine = cluster.start_vm("clone")

    assert machine.read_character(READ_TIMEOUT) == "A", f"no reply within {READ_TIMEOUT} s"
    assert machine.try_write("B"), machine.output
