"""Copies of a nearly empty volume must skip its unallocated space."""
import pytest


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
