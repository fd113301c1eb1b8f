"""`snapshot export`, the dirty bitmaps, and the backup procedure of docs/backup.md."""

import json
import os
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from cluster import GIB, MIB, Cluster, run_program, wait_until
from guest_files import boot_from_disk, install_system, start_file_writer, wait_for_writes
from virtual_machine import VirtualMachine

pytestmark = pytest.mark.host_environment

BLOCK_SIZE = 4096
CONNECTION_METRIC = "gateway_connections"


def assert_image_matches(cluster: Cluster, image: Path, snapshot: str) -> None:
    run_program("qemu-img", "check", image)
    run_program("qemu-img", "compare", "-F", "raw", image, cluster.get_nbd_uri(snapshot))


def test_chain_of_increments_matches_each_snapshot(cluster: Cluster, work_directory: Path) -> None:
    """The changes include trims of data and of holes, zeroes, and a size of part of a block."""
    generator = random.Random(1)
    cluster.create_volume("v", 3 * GIB + 512)
    with cluster.connect("v") as guest:
        guest.pwrite(os.urandom(4 * MIB), 0)
        cluster.run("snapshot", "create", "v@0")
        for block in generator.sample(range(3 * GIB // BLOCK_SIZE), 50):
            guest.pwrite(os.urandom(512), block * BLOCK_SIZE + 1024)
        guest.pwrite(os.urandom(512), 3 * GIB)
        guest.pwrite(bytes(BLOCK_SIZE), 0)
        cluster.run("snapshot", "create", "v@1")
        guest.trim(2 * GIB, MIB)
        guest.pwrite(os.urandom(2 * MIB), 2 * MIB)
    cluster.run("volume", "resize", "v", "--size", "4G")
    with cluster.connect("v") as guest:
        guest.pwrite(os.urandom(BLOCK_SIZE), 4 * GIB - BLOCK_SIZE)
    cluster.run("snapshot", "create", "v@2")

    images = [work_directory / f"{index}.qcow2" for index in range(3)]
    cluster.run("snapshot", "export", "v@0", images[0])
    cluster.run("snapshot", "export", "v@1", images[1], "--since", "0", "--backing", "0.qcow2")
    cluster.run("snapshot", "export", "v@2", images[2], "--since", "1")
    run_program("qemu-img", "check", images[2])
    assert "holds only the changes" in cluster.run_failing("volume", "import", "bad", images[2])
    run_program("qemu-img", "rebase", "-u", "-b", "1.qcow2", "-F", "qcow2", images[2])
    for index, image in enumerate(images):
        assert_image_matches(cluster, image, f"v@{index}")
    assert images[1].stat().st_size < MIB // 2
    assert images[2].stat().st_size < 2 * MIB + MIB // 2

    other = work_directory / "other.qcow2"
    for arguments, message in [
            (["v@1", images[1]], "exists"),
            (["v@1", other, "--since", "2"], "is not older"),
            (["v@1", other, "--since", "missing"], "does not exist"),
            (["v@1", other, "--since", "0", "--format", "raw"], "writes qcow2"),
            (["v@1", other, "--since", "0", "--backing", "missing"], "an existing file")]:
        assert message in cluster.run_failing("snapshot", "export", *arguments)
    assert not list(work_directory.glob("other*"))


def test_increment_of_largest_volume_is_valid(cluster: Cluster, work_directory: Path) -> None:
    image, offset, data = work_directory / "b.qcow2", 15 << 40, os.urandom(2 * BLOCK_SIZE)
    cluster.create_volume("v", "16T")
    with cluster.connect("v") as guest:
        guest.pwrite(data, offset)
        cluster.run("snapshot", "create", "v@a")
        guest.pwrite(b"x" * BLOCK_SIZE, offset)
        cluster.run("snapshot", "create", "v@b")
    cluster.run("snapshot", "export", "v@b", image, "--since", "a")
    run_program("qemu-img", "check", image)
    reader = nbd.NBD()
    reader.connect_systemd_socket_activation(["qemu-nbd", "-r", "-f", "qcow2", str(image)])
    assert reader.pread(len(data), offset) == b"x" * BLOCK_SIZE + data[BLOCK_SIZE:]
    reader.shutdown()


def test_increment_continues_after_a_restart_of_the_gateway(cluster: Cluster,
                                                            work_directory: Path) -> None:
    """The bandwidth limit keeps the export from ending before the restart."""
    image = work_directory / "b.qcow2"
    cluster.create_volume("v", "4M")
    cluster.run("snapshot", "create", "v@a")
    with cluster.connect("v") as guest:
        guest.pwrite(os.urandom(4 * MIB), 0)
    cluster.run("snapshot", "create", "v@b")
    cluster.run("volume", "update", "v", "--bandwidth-limit", 1)
    with ThreadPoolExecutor() as executor:
        export = executor.submit(cluster.run, "snapshot", "export", "v@b", image, "--since", "a")
        wait_until(lambda: export.done() or cluster.get_metric("gateway-1", CONNECTION_METRIC) == 2,
                   "the export has a connection for the changes and one for the data")
        cluster.kill("gateway-1")
        assert not export.done() and not image.exists()
        cluster.run("volume", "update", "v", "--bandwidth-limit", 0)
        cluster.start("gateway-1")
        export.result()
    assert_image_matches(cluster, image, "v@b")


def test_dirty_bitmap_lists_writes_and_trims(cluster: Cluster) -> None:
    cluster.create_volume("v", "4M")
    with cluster.connect("v") as guest:
        guest.pwrite(os.urandom(MIB), 0)
        cluster.run("snapshot", "create", "v@a")
        guest.trim(BLOCK_SIZE, 0)
        cluster.run("snapshot", "create", "v@b")
        guest.pwrite(os.urandom(BLOCK_SIZE), 2 * MIB)
        cluster.run("snapshot", "create", "v@c")
        guest.pwrite(os.urandom(BLOCK_SIZE), 3 * MIB)
    uri = cluster.get_nbd_uri("v@c")
    assert json.loads(run_program("nbdinfo", "--json", uri).stdout)["exports"][0]["contexts"] == [
        "base:allocation", "qemu:dirty-bitmap:a", "qemu:dirty-bitmap:b"]

    handle = nbd.NBD()
    for context in ("base:allocation", "qemu:dirty-bitmap:a", "qemu:dirty-bitmap:c"):
        handle.add_meta_context(context)
    handle.connect_uri(uri)
    extents: dict[str, list[int]] = {}
    handle.block_status(4 * MIB, 0,
                        lambda context, _, entries, error: extents.update({context: entries}))
    tail_length = 2 * MIB - BLOCK_SIZE
    assert extents == {
        "base:allocation": [BLOCK_SIZE, 3, MIB - BLOCK_SIZE, 0, MIB, 3, BLOCK_SIZE, 0,
                            tail_length, 3],
        "qemu:dirty-bitmap:a": [BLOCK_SIZE, 1, tail_length, 0, BLOCK_SIZE, 1, tail_length, 0]}


def test_file_system_of_running_guest_is_cloned_booted_and_restored(
        make_cluster: Callable[..., Cluster], start_guest: Callable[..., VirtualMachine],
        work_directory: Path) -> None:
    cluster = make_cluster(servers=3, capacity="512M")
    machine = start_guest(cluster.create_volume("root", "64M"))
    start_file_writer(machine)
    install_system(machine)
    machine.run("head -c 1000000 /dev/urandom >/mnt/kept && (cd /mnt; md5sum kept >md5) && sync")
    full, increment, flat = (work_directory / f"{name}.qcow2" for name in ("mon", "tue", "flat"))
    cluster.run("snapshot", "create", "root@mon")
    cluster.run("snapshot", "export", "root@mon", full)
    wait_for_writes(machine)
    cluster.run("snapshot", "create", "root@tue")
    cluster.run("snapshot", "export", "root@tue", increment, "--since", "mon", "--backing",
                full.name)
    cluster.run("snapshot", "delete", "root@mon")
    wait_for_writes(machine)
    assert machine.run("cat /tmp/errors") == ""
    machine.quit()

    run_program("qemu-img", "convert", "-O", "qcow2", increment, flat)
    cluster.run("volume", "import", "restored", flat)
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", cluster.get_nbd_uri("restored"),
                cluster.get_nbd_uri("root@tue"))

    cluster.run("volume", "clone", "root@tue", "copy")
    machine = start_guest(cluster.get_nbd_uri("copy"))
    boot_from_disk(machine)
    machine.run("md5sum -c /md5 && echo new >/new && mount -o remount,ro /")
    kernel_log = machine.run("dmesg")
    assert "recovery complete" in kernel_log
    assert "EXT4-fs error" not in kernel_log and "I/O error" not in kernel_log
    machine.quit()
    run_program("nbdcopy", cluster.get_nbd_uri("copy"), work_directory / "copy.img")
    run_program("/sbin/e2fsck", "-f", "-n", work_directory / "copy.img")
