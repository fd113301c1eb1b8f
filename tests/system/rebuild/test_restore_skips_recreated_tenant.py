"""`config restore` adds a tenant whose name has belonged to an earlier, deleted one.

etcd returns to a copy from before the second creation.
"""
import pytest

from cluster import GIB
from metadata_support import rebuild_metadata_store, replace_metadata_store, save_metadata_store


@pytest.mark.parametrize("first_name, is_deleted_in_copy",
                         [("acme", True), ("acme", False), ("other", True)],
                         ids=["copy_after_deletion", "copy_before_deletion", "control"])
def test_restore_adds_the_latest_tenant(cluster, work_directory, first_name, is_deleted_in_copy):
    backup_path = work_directory / "metadata.json"
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.run_command("tenant", "create", first_name)
    if not is_deleted_in_copy:
        save_metadata_store(cluster)
    cluster.run_command("tenant", "delete", first_name)
    if is_deleted_in_copy:
        save_metadata_store(cluster)
    cluster.run_command("tenant", "create", "acme", "--quota", "1G")
    cluster.run_command("credential", "create", "host", "--tenant", "acme",
                        "--psk-file", work_directory / "keys.psk")
    cluster.run_command("config", "backup", backup_path)
    replace_metadata_store(cluster, is_restored=True)
    rebuild_metadata_store(cluster)

    output = cluster.run_command("config", "restore", backup_path)

    quotas = {entry["name"]: entry["quota_bytes"] for entry in cluster.run_json("tenant", "list")}
    identities = [entry["identity"] for entry in cluster.run_json("credential", "list")]
    assert (quotas.get("acme"), identities) == (GIB, ["host"]), output
