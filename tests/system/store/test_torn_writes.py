"""A write that a power loss tears never exposes the previous content of its disk location."""

import os
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import nbd
import pytest

from cluster import Cluster, run_program, wait_until

pytestmark = pytest.mark.host_environment

BLOCK_SIZE = 4096
CAPACITY_BLOCKS = 2048


def make_ext4_first_block(directory: Path, label: str) -> bytes:
    """The superblock ends with its own CRC32C, so every such block has the same CRC32C."""
    image_path = directory / f"{label}.img"
    run_program(shutil.which("mkfs.ext4") or "/sbin/mkfs.ext4", "-q", "-b", BLOCK_SIZE,
                "-O", "metadata_csum", "-L", label, image_path, "32M")
    with image_path.open("rb") as image:
        return image.read(BLOCK_SIZE)


def test_torn_ext4_superblock_does_not_return_that_of_another_tenant(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(servers=3, capacity=str(CAPACITY_BLOCKS * BLOCK_SIZE),
                           settings={"failure_timeout": "30s"})
    old_block, new_block, foreign_block = (
        make_ext4_first_block(cluster.directory, label) for label in ("old", "new", "foreign"))
    uri = cluster.create_volume("v", "1M")
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pwrite(old_block, 0)
    head, middle, tail = cluster.get_chain("v")
    pids = [cluster.get_node(node)["pid"] for node in (head, middle, tail, "gateway-1")]
    store_path = max(Path(cluster.get_node(head)["data_directory"]).iterdir(),
                     key=lambda path: path.stat().st_size)

    # The write stays unacknowledged. The head's log group is durable and not yet confirmed.
    cluster.pause(middle)
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(new_block)), 0)
    wait_until(lambda: new_block in store_path.read_bytes(), "the head has stored the write")
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    cluster.kill(head, middle, tail, "gateway-1")
    # The power loss keeps what the locations of the new block held before.
    with store_path.open("r+b") as store:
        content = store.read()
        store.seek(0)
        store.write(content.replace(new_block, foreign_block))

    # The other members would resume the chain without the head, and discard its last record.
    cluster.start(head)
    cluster.start(middle)
    cluster.start()
    cluster.wait_until_healthy()
    with cluster.connect("v") as handle:
        assert handle.pread(BLOCK_SIZE, 0) == old_block
