"""A copy whose destination's disk hangs must move to another server.

The stores of the two spare servers are files of nbdfuse, and SIGSTOP of nbdkit hangs one of them.
"""
import os
import signal
import subprocess
import time

import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, require_condition, wait_until

CHUNK_BLOCK_COUNT = 256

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


@pytest.mark.parametrize("is_hung", [pytest.param(False, id="control"), True])
def test_copy_completes(start_cluster, is_hung):
    cluster = start_cluster(server_count=5, settings=[
        "recovery.server_bandwidth=2M", "recovery.replace_delay=10s"])
    cluster.run_command("volume", "create", "disk", "--size", "32M")
    client = cluster.connect_client("disk")
    for index in range(24):
        client.write_data(os.urandom(CHUNK_BLOCK_COUNT * BLOCK_SIZE), index * CHUNK_BLOCK_COUNT)
    client.close_connection()
    chain = cluster.get_chain("disk")
    nbdkits = {server["id"]: move_store_to_nbdfuse(cluster, server["id"])
               for server in cluster.run_json("server", "list") if server["id"] not in chain}
    cluster.kill(chain[-1])
    cluster.run_command("server", "remove", chain[-1])
    require_condition(wait_until(lambda: cluster.get_chain("disk")[-1] in nbdkits, 30), "no copy")
    time.sleep(2)
    if is_hung:
        nbdkit = nbdkits[cluster.get_chain("disk")[-1]]
        cluster.exit_stack.callback(nbdkit.send_signal, signal.SIGCONT)
        nbdkit.send_signal(signal.SIGSTOP)

    # After about 100 s nbdfuse may lose its connection, which turns the hang into a disk error.
    assert wait_until(lambda: cluster.run_json("volume", "show", "disk")["copy_count"] == 3, 70), (
        cluster.explain_volume("disk") + cluster.run_process("status").stdout)
