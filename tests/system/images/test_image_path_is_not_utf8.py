"""An image in a directory whose name is not UTF-8 is imported, and is the base of an increment."""
import os

import pytest

from cluster import run_program
from harness import make_block


@pytest.mark.parametrize("image_format", ["vmdk", "vpc"])
def test_exported_image_is_read(cluster, work_directory, image_format):
    directory = work_directory / os.fsdecode(b"Z\xfcrich")
    directory.mkdir()
    cluster.create_volume("v", "4M")
    for snapshot in "ab":
        with cluster.connect("v") as handle:
            handle.pwrite(make_block(snapshot), 0)
        cluster.run("snapshot", "create", f"v@{snapshot}")
    arguments = (directory / "disk", "--format", image_format)
    cluster.run("snapshot", "export", "v@a", *arguments, errors="replace")

    cluster.run("volume", "import", "restored", *arguments, errors="replace")
    cluster.run("snapshot", "export", "v@b", directory / "b.qcow2", "--since", "a",
                "--backing", "disk", errors="replace")

    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", cluster.get_nbd_uri("restored"),
                cluster.get_nbd_uri("v@a"))


def test_vmdk_that_refers_to_a_similar_name_is_refused(cluster, work_directory):
    """qemu-img prints both names with the same replacement character."""
    descriptor, extent = (work_directory / os.fsdecode(name) for name in (b"\xfc", b"\xfd"))
    run_program("qemu-img", "create", "-q", "-f", "vmdk", "-o", "subformat=streamOptimized",
                work_directory / "extent", "1M")
    (work_directory / "extent").rename(extent)
    descriptor.write_bytes(b'# Disk DescriptorFile\nversion=1\nCID=1\nparentCID=ffffffff\n'
                           b'createType="twoGbMaxExtentSparse"\nRW 2048 SPARSE "\xfd"\n')
    result = cluster.run_process("volume", "import", "r", descriptor, "--format", "vmdk",
                                 errors="replace")
    assert "refers to other files" in result.stderr
