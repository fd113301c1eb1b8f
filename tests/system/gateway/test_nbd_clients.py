"""The usual NBD programs work on Catena volumes."""

import filecmp
import json
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import GIB, KIB, MIB, Cluster, run_program

pytestmark = pytest.mark.host_environment

TIB = 1 << 40


@pytest.fixture
def large_cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    return make_cluster(servers=3, capacity="256M")


def create_sparse_image(path: Path, stride: int) -> Path:
    """Creates a 1 GiB image with unaligned runs of random data, at both ends too."""
    with open(path, "wb") as image:
        for offset in [*range(0, GIB - stride, stride), GIB - 3 * MIB - 512]:
            image.seek(offset)
            image.write(os.urandom(3 * MIB + 512))
    return path


def test_qemu_img_converts_and_compares(large_cluster: Cluster, work_directory: Path) -> None:
    uri = large_cluster.create_volume("disk")
    for stride in (50 * MIB + 512, 70 * MIB):  # The second image must also erase the first.
        image = create_sparse_image(work_directory / "image", stride)
        run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
        run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)

    copy = work_directory / "copy.qcow2"
    run_program("qemu-img", "convert", "-f", "raw", "-O", "qcow2", uri, copy)
    run_program("qemu-img", "compare", "-f", "raw", "-F", "qcow2", image, copy)
    assert copy.stat().st_size < 64 * MIB


def test_nbdcopy_copies_in_both_directions(large_cluster: Cluster, work_directory: Path) -> None:
    uri = large_cluster.create_volume("disk")
    image = create_sparse_image(work_directory / "image", 40 * MIB + 512)
    run_program("nbdcopy", "--flush", image, uri)
    run_program("nbdcopy", uri, work_directory / "copy")
    assert filecmp.cmp(image, work_directory / "copy", shallow=False)


@pytest.mark.smoke
def test_qemu_io_uses_both_ends_of_a_thin_volume(cluster: Cluster) -> None:
    uri = cluster.create_volume("disk", "1T")
    commands = [
        "write -P 1 0 1M", f"write -P 2 {TIB - MIB} 1M", "write -f -P 3 100 7", "flush",
        "write -z 8k 4k", "write -z -u 16k 4608", "discard 64k 64k",
        "read -P 1 0 100", "read -P 3 100 7", "read -P 1 107 8085", "read -P 0 8k 4k",
        "read -P 0 16k 4608", "read -P 0 64k 64k", "read -P 1 128k 896k", "read -P 0 512G 1M",
        f"read -P 2 {TIB - MIB} 1M"]
    result = run_program("qemu-io", "-f", "raw", "-d", "unmap", uri,
                         *(f"--cmd={command}" for command in commands))
    assert "failed" not in result.stdout + result.stderr

    totals = json.loads(run_program("nbdinfo", "--map", "--totals", "--json", uri).stdout)
    assert [entry["size"] for entry in totals if entry["type"] == 0] == [2 * MIB - 68 * KIB]


def test_nbdinfo_describes_and_lists_volumes_on_both_sockets(cluster: Cluster) -> None:
    uri = cluster.create_volume("disk")
    cluster.create_volume("other", "2M")
    socket_path = cluster.get_node("gateway-1")["nbd_socket"]
    assert os.stat(socket_path).st_mode & 0o077 == 0

    for address in (uri, f"nbd+unix:///disk?socket={socket_path}"):
        export, = json.loads(run_program("nbdinfo", "--json", address).stdout)["exports"]
        assert export["export-size"] == GIB
        assert export["contexts"] == ["base:allocation"]
        assert (export["block_size_minimum"], export["block_size_preferred"]) == (512, 4096)
        assert not export["is_read_only"]
        for feature in ("flush", "fua", "trim", "zero", "fast_zero", "multi_conn", "df"):
            assert export[f"can_{feature}"], feature
    listing = json.loads(run_program("nbdinfo", "--list", "--json", uri).stdout)["exports"]
    assert [(entry["export-name"], entry["export-size"]) for entry in listing] == [
        ("disk", GIB), ("other", 2 * MIB)]


def test_fio_verifies_mixed_sizes_on_two_connections(large_cluster: Cluster,
                                                     work_directory: Path) -> None:
    result = run_program(
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={large_cluster.create_volume('disk')}",
        "--rw=randwrite", "--bssplit=512/20:4k/50:20k/20:512k/10", "--blockalign=512",
        "--iodepth=32", "--numjobs=2", "--size=512M", "--offset_increment=512M", "--io_size=64M",
        "--fsync=64", "--verify=crc32c", "--verify_fatal=1", "--serialize_overlap=1",
        "--group_reporting", "--output-format=json", "--output=result.json", cwd=work_directory)
    job, = json.loads((work_directory / "result.json").read_text())["jobs"]
    assert job["error"] == 0, result.stderr
    assert job["read"]["io_bytes"] > 32 * MIB
