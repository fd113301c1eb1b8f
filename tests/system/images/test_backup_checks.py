"""Backups and restores without any fault (docs/backup.md)."""
import subprocess

import pytest


@pytest.mark.parametrize("size", [500_000_000_000, 500 << 30], ids=["500_gb", "control_500_gib"])
def test_restored_volume_has_original_size(cluster, size):
    """A backup GPT header must stay in the last sector."""
    path = cluster.directory / "backup.qcow2"
    cluster.run_command("volume", "create", "v", "--size", size)
    cluster.run_command("volume", "export", "v", path)
    cluster.run_command("volume", "import", "restored", path)
    assert cluster.run_json("volume", "show", "restored")["size_bytes"] == size


@pytest.mark.parametrize("is_interrupted", [True, False], ids=["sigterm", "control"])
def test_interrupted_export_leaves_no_partial_image(cluster, is_interrupted):
    """`timeout` and `systemctl stop` send SIGTERM."""
    cluster.run_command("volume", "create", "v", "--size", "32M")
    with cluster.connect("v") as handle:
        handle.pwrite(b"a" * (32 << 20), 0)
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "6M")
    path = cluster.directory / "backup.raw"
    subprocess.run(["timeout", "2" if is_interrupted else "60", cluster.binary, "volume", "export",
                    "v", path], env=cluster.environment)
    cluster.run_command("volume", "export", "v", path, "--force")
    assert not list(cluster.directory.glob("backup.raw.partial-*"))
