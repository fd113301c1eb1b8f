"""A server whose disk hung returns, also if it has registered with a new leader during the hang.

The store is a file of nbdfuse, and SIGSTOP of nbdkit hangs it. The server is cut off from the
config service for a few seconds. The control has no election in that time.
"""
import signal
import subprocess
import time

import pytest

from harness import IO_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import require_server_count, wait_for_status
from packet_filter import end_partition, list_hosts, start_partition

SERVER = "storage-1"
ELECTION_GRACE_SECONDS = 3  # A new leader times out no server for 1.5 s.

pytestmark = pytest.mark.loop_device


def move_store_to_nbdfuse(cluster, server):
    """Returns the nbdkit process that serves the store of `server`."""
    store_path = cluster.get_store_path(server)
    image_path, socket_path, pid_path, mount_path = (
        cluster.directory / f"{server}.{suffix}" for suffix in ("image", "socket", "pid", "mount"))
    cluster.stop(server)
    store_path.rename(image_path)
    mount_path.mkdir()
    nbdkit = subprocess.Popen(["nbdkit", "-f", "-U", socket_path, "-P", pid_path, "file",
                               image_path])
    cluster.exit_stack.callback(nbdkit.kill)
    require_condition(wait_until(pid_path.exists, IO_TIMEOUT), "nbdkit does not listen")
    nbdfuse = subprocess.Popen(["nbdfuse", mount_path / "store", "--unix", socket_path])
    cluster.exit_stack.callback(nbdfuse.wait, 30)
    cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_path])
    require_condition(wait_until((mount_path / "store").exists, IO_TIMEOUT),
                      "nbdfuse has not started")
    store_path.symlink_to(mount_path / "store")
    cluster.exit_stack.callback(cluster.kill, server)
    cluster.start(server)
    return nbdkit


@pytest.mark.parametrize("has_election", [False, True], ids=["control", "election"])
def test_server_returns_when_its_disk_does(cluster, has_election):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    nbdkit = move_store_to_nbdfuse(cluster, SERVER)
    require_server_count(cluster, 3)
    cluster.exit_stack.callback(nbdkit.send_signal, signal.SIGCONT)
    nbdkit.send_signal(signal.SIGSTOP)
    cluster.connect_client("v").write_data(make_block("A"), 0)
    leader = cluster.get_status()["config"]["leader"]
    cluster.wait_for_log(leader, f"{SERVER} is unreachable: its disk hangs")
    start_partition(list_hosts(cluster, SERVER), list_hosts(cluster, "config"))
    if has_election:
        cluster.kill(leader)
        cluster.start(leader)
    require_server_count(cluster, 2)
    time.sleep(ELECTION_GRACE_SECONDS)
    end_partition()
    time.sleep(8)  # The server reconnects and registers.

    nbdkit.send_signal(signal.SIGCONT)

    assert wait_for_status(cluster, lambda status: status["servers"]["up"] == 3), (
        cluster.run_process("status").stdout)
