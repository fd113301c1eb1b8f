"""`config restore` reads a backup of any size, and refuses other files at once."""
import pytest

from cluster import GIB, MIB
from metadata_support import rebuild_metadata_store, replace_metadata_store


def test_restore_accepts_a_backup_of_over_16_mib(cluster, work_directory):
    """Indentation stands for the labels of 12,500 volumes, which take minutes to restore."""
    backup_path = work_directory / "metadata.json"
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.run_command("tenant", "create", "acme", "--quota", "1G")
    cluster.run_command("config", "backup", backup_path)
    backup_path.write_text(backup_path.read_text().replace("\n", "\n" + " " * 17 * MIB, 1))
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster)

    result = cluster.run_process("config", "restore", backup_path)

    assert result.returncode == 0, result.stderr
    quotas = {entry["name"]: entry["quota_bytes"] for entry in cluster.run_json("tenant", "list")}
    assert quotas.get("acme") == GIB


@pytest.mark.parametrize("path, expected_message", [
    ("/dev/zero", "is not a complete file"), ("/", "is not a complete file"),
    ("/missing.json", "cannot open")], ids=["endless", "directory", "missing"])
def test_restore_refuses_another_file(cluster, path, expected_message):
    result = cluster.run_process("config", "restore", path)
    assert result.returncode != 0 and expected_message in result.stderr, result.stderr
