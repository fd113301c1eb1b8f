"""Copies of a nearly empty volume must skip its unallocated space."""
import os
import re
import shutil

import nbd
import pytest

from admin_api import scrape_metrics
from cluster import run_program


@pytest.mark.parametrize("extension", ["vmdk", "vdi", "vhdx", "qcow2"])
def test_copies_skip_unallocated_space(cluster, extension):
    """Reading all of the volume would take 1,000 s."""
    cluster.run_command("volume", "create", "v", "--size", "100G")
    with cluster.connect("v") as handle:
        for index in range(100):
            handle.pwrite(b"e" * 4096, index << 30)
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "100M")
    path = cluster.directory / f"v.{extension}"
    cluster.run("volume", "export", "v", path, timeout=15)
    cluster.run("volume", "import", "copy", path, timeout=60)
    with cluster.connect("copy") as handle:
        assert handle.pread(4096, 99 << 30) == b"e" * 4096


def count_allocation_queries(cluster):
    text = scrape_metrics(cluster.get_node("gateway-1"))
    return sum(map(float, re.findall(
        r'(?m)^catena_gateway_request_seconds_count{.*"block_status".*} (\S+)$', text)))


def fill_sparse_volume(cluster, size, offsets):
    """Returns the data by offset. The last part ends inside a block."""
    cluster.run_command("volume", "create", "v", "--size", size)
    parts = {offset: os.urandom(4096) for offset in offsets}
    parts |= {60 << 10: os.urandom(80 << 10), 1 << 20: bytes(4096), size - 512: os.urandom(512)}
    with cluster.connect("v") as handle:
        for offset, data in parts.items():
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
        while handle.aio_in_flight():
            handle.poll(-1)
    return parts


FRAGMENTED = ((32 << 20) + 512, range(2 << 20, 22 << 20, 20 << 10))
HUGE = (1 << 38, range(1 << 30, 1 << 38, 1 << 35))


@pytest.mark.parametrize("extension, shape", [
    ("raw", FRAGMENTED), ("qcow2", FRAGMENTED), ("vmdk", FRAGMENTED), ("qcow2", HUGE)])
def test_copies_ask_for_the_allocation_in_bulk(cluster, extension, shape):
    """qemu-img would send thousands of queries, one after the other."""
    parts = fill_sparse_volume(cluster, *shape)
    path, raw_path = cluster.directory / f"v.{extension}", cluster.directory / "converted"
    cluster.run_command("volume", "export", "v", path, "--gateway", "gateway-1")
    cluster.run_command("volume", "import", "copy", path, "--gateway", "gateway-1")
    assert 0 < count_allocation_queries(cluster) < 1000

    if extension == "qcow2":
        run_program("qemu-img", "check", path)
    run_program("qemu-img", "convert", "-f", extension, "-O", "raw", path, raw_path)
    assert raw_path.stat().st_size == shape[0]
    with open(raw_path, "rb") as file, cluster.connect("copy") as handle:
        for offset, data in parts.items():
            assert os.pread(file.fileno(), len(data) + 512, offset - 512) == bytes(512) + data
        assert handle.pread(80 << 10, 60 << 10) == parts[60 << 10]


@pytest.mark.parametrize("offset", [2 << 20, 30 << 20], ids=["in_data", "in_hole"])
@pytest.mark.parametrize("extension", ["raw", "qcow2"])
def test_comparison_of_a_fragmented_volume_finds_a_damaged_file(cluster, extension, offset):
    """A wrapper of qemu-img changes the image just before it is mapped for the comparison."""
    fill_sparse_volume(cluster, *FRAGMENTED)
    (wrapper := cluster.directory / "wrapper" / "qemu-img").parent.mkdir()
    wrapper.write_text(f"""#!/bin/sh
[ "$1" != map ] || qemu-io -f {extension} -c "write -P 1 {offset} 512" "$5" >/dev/null
exec {shutil.which("qemu-img")} "$@"
""")
    wrapper.chmod(0o755)
    cluster.environment["PATH"] = f"{wrapper.parent}:{os.environ['PATH']}"
    path = cluster.directory / f"v.{extension}"
    assert "differs from the volume" in cluster.run_failing("volume", "export", "v", path)
    assert not path.exists()
