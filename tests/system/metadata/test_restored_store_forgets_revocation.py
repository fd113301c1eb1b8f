"""etcd is restored from before a revocation, and every storage server restarts."""
import pytest
from harness import CONFIG_NODES
from metadata_support import rebuild_metadata_store, replace_metadata_store, save_metadata_store

SERVERS = [f"storage-{number}" for number in (1, 2, 3)]


def test_resuming_all_credentials_keeps_the_revocation(cluster):
    for identity in ("revoked", "valid"):
        cluster.run_command("credential", "create", identity, "--tenant", "default")
    save_metadata_store(cluster)
    cluster.run_command("credential", "revoke", "revoked")
    cluster.run_command("status", "--wait")
    cluster.kill(*CONFIG_NODES, *SERVERS)
    cluster.start(*SERVERS)
    replace_metadata_store(cluster, is_restored=True)
    rebuild_metadata_store(cluster)
    cluster.run_command("credential", "resume", "--all")
    assert cluster.run_json("tenant", "list")[0]["credentials"] == ["valid"]


def test_revocation_that_no_server_has_received_is_not_reported_as_done(cluster):
    cluster.run_command("credential", "create", "revoked", "--tenant", "default")
    cluster.kill(*SERVERS)
    assert not cluster.try_command("credential", "revoke", "revoked")
    cluster.start(*SERVERS)
    cluster.run_command("status", "--wait")
    assert cluster.try_command("credential", "revoke", "revoked")


@pytest.mark.parametrize("is_revoked_first", [False, True], ids=["active", "revoked"])
def test_repeated_tenant_deletion_checks_the_revocation_again(cluster, is_revoked_first):
    cluster.run_command("tenant", "create", "acme")
    cluster.run_command("credential", "create", "key", "--tenant", "acme")
    cluster.kill(*SERVERS)
    if is_revoked_first:
        assert not cluster.try_command("credential", "revoke", "key")

    def get_deletion_error():
        return cluster.run_process("tenant", "delete", "acme").stderr

    assert "no storage server has it" in get_deletion_error()
    assert "no storage server has it" in get_deletion_error()
    cluster.start(*SERVERS)
    cluster.run_command("status", "--wait")
    assert "does not exist" in get_deletion_error()
