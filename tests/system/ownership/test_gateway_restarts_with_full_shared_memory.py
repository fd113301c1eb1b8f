"""A full /dev/shm delays new clients, but a gateway still restarts for its running machines."""
import contextlib
import itertools
import select
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import wait_until
from harness import CATENA_0_3_0_BINARY, CATENA_BINARY
from ownership_support import create_volume, get_runtime_directory, start_reader, start_writer
from raw_nbd import DISCONNECT, OPTION_EXPORT_NAME, RawClient

FAILURE_MESSAGE = "the requests of new clients wait"


@pytest.fixture
def temporary_root(tmp_path_factory):
    """Mounts a small /dev/shm in the test's mount namespace, and another tmpfs for the cluster."""
    directory = tmp_path_factory.mktemp("root")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M,nr_inodes=256", "tmpfs", "/dev/shm"],
                   check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    yield directory
    subprocess.run(["umount", "--lazy", directory, "/dev/shm"], check=True)


def fill_shared_memory():
    with contextlib.suppress(OSError), open("/dev/shm/filler", "wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))


def assert_gateway_restarts(cluster, machine):
    cluster.stop("gateway-1")
    result = cluster.run_process("dev", "start", "--dir", cluster.directory, "gateway-1")
    log = (cluster.directory / "logs/gateway-1.log").read_text()
    assert result.returncode == 0 and machine.try_write("B"), log.splitlines()[-3:]


def test_running_machine_continues_after_restart(cluster):
    create_volume(cluster)
    machine = start_writer(cluster, "A")
    fill_shared_memory()
    # Their records exceed the last page of the copy.
    log_path = cluster.directory / "logs/gateway-1.log"
    for _ in range(30):
        client = RawClient(cluster.get_nbd_uri("v"))
        client.send_option(OPTION_EXPORT_NAME, b"v")
        wait_until(lambda: select.select([client.socket], [], [], 0)[0]
                   or FAILURE_MESSAGE in log_path.read_text(), "the gateway has written the record")
        client.send_request(DISCONNECT)
        client.socket.close()
    cluster.wait_for_log("gateway-1", FAILURE_MESSAGE)
    machine.write_block("A")

    assert_gateway_restarts(cluster, machine)


def test_running_machine_continues_after_upgrade(start_cluster):
    cluster = start_cluster(binary=CATENA_0_3_0_BINARY)
    create_volume(cluster)
    machine = start_writer(cluster, "A")
    fill_shared_memory()

    cluster.binary = CATENA_BINARY
    assert_gateway_restarts(cluster, machine)


def test_gateway_starts_without_a_free_inode(cluster):
    create_volume(cluster)
    machine = start_writer(cluster, "A")
    cluster.kill("gateway-1")
    shutil.rmtree(get_runtime_directory(cluster))
    with contextlib.suppress(OSError):
        for index in itertools.count():
            Path(f"/dev/shm/filler-{index}").touch()

    assert_gateway_restarts(cluster, machine)

    for path in Path("/dev/shm").glob("filler-*"):
        path.unlink()
    assert start_reader(cluster).read_character() == "B"
