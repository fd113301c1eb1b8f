"""A new config leader counts the snapshots of unreachable volumes against a tenant's quota."""
import pytest

from cluster import MIB
from harness import BLOCK_SIZE, require_condition, wait_until
from metadata_support import require_server_count
from tenant_support import create_tenant_client, get_tenant
from volume_support import fill_blocks, list_volumes

VOLUME_SIZE = 8 * MIB


@pytest.mark.parametrize("restarts_leader", [True, False], ids=["leader_restart", "control"])
def test_creation_above_the_quota_is_refused(start_cluster, restarts_leader):
    cluster = start_cluster(6)
    tenant = create_tenant_client(cluster, "acme", "--quota", 2 * VOLUME_SIZE)
    tenant.run_command("volume", "create", "acme.v", "--size", VOLUME_SIZE)
    fill_blocks(cluster, "acme.v", "A", VOLUME_SIZE // BLOCK_SIZE)
    require_condition(
        wait_until(lambda: list_volumes(cluster)["acme.v"]["used_bytes"] == VOLUME_SIZE, 30),
        "the leader does not know the used space")
    tenant.run_command("snapshot", "create", "acme.v@s")
    require_condition(get_tenant(cluster, "acme")["snapshot_bytes"] == VOLUME_SIZE,
                      "the snapshot does not fill the quota")

    cluster.kill(*cluster.get_chain("acme.v"))
    if restarts_leader:
        leader = cluster.get_status()["config"]["leader"]
        cluster.stop(leader)
        cluster.start(leader)
    require_server_count(cluster, 3)

    assert not tenant.try_command("volume", "create", "acme.w", "--size", VOLUME_SIZE)
