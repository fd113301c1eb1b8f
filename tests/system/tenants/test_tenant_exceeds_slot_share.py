"""A tenant's token gets no more replica slots than remain free, whatever it creates first."""
import time

import pytest

from limit_support import create_snapshots
from tenant_support import create_tenant_client

SLOT_COUNT = 512  # Of a store of 64 MiB.
REPORT_DELAY = 3  # Until the heartbeats count the last creation.


def create_volumes_until_refusal(tenant, batch_size):
    """Returns the number of volumes that `tenant` has created."""
    for index in range(SLOT_COUNT // batch_size):
        if not tenant.try_command("volume", "create", f"acme.b{index}-", "--size", 512,
                                  "--count", batch_size):
            break
        time.sleep(1.5)
    return index * batch_size


@pytest.mark.parametrize("has_volume", [True, False], ids=["control", "trigger"])
def test_first_request_leaves_slots_to_another_tenant(cluster, has_volume):
    tenant = create_tenant_client(cluster, "acme", "--quota", "1M")
    other_tenant = create_tenant_client(cluster, "other")
    other_tenant.run_command("volume", "create", "other.db", "--size", "1M")
    if has_volume:
        tenant.run_command("volume", "create", "acme.first", "--size", 512)
    cluster.run_command("volume", "create", "idle", "--size", "1M", "--count", 410 - has_volume)
    time.sleep(REPORT_DELAY)

    tenant.try_command("volume", "create", "acme.v", "--size", 512, "--count", 100)
    time.sleep(REPORT_DELAY)

    results = [other_tenant.run_process("snapshot", "create", "other.db@nightly"),
               other_tenant.run_process("volume", "create", "other.web", "--size", "1M")]
    assert [result.stderr for result in results if result.returncode != 0] == []


@pytest.mark.parametrize("snapshot_count", [0, 120], ids=["control", "trigger"])
def test_snapshots_count_against_new_volumes(cluster, snapshot_count):
    tenant = create_tenant_client(cluster, "acme", "--quota", "1M")
    tenant.run_command("volume", "create", "acme.v", "--size", 512, "--count", 2)
    create_snapshots(cluster, ["acme.v0", "acme.v1"], [f"s{i}" for i in range(snapshot_count)])
    time.sleep(REPORT_DELAY)

    tenant_slot_count = 2 + 2 * snapshot_count + create_volumes_until_refusal(tenant, 40)

    assert tenant_slot_count <= SLOT_COUNT - tenant_slot_count


@pytest.mark.parametrize("is_drained", [False, True], ids=["control", "trigger"])
def test_drained_servers_add_nothing_to_the_share(start_cluster, is_drained):
    cluster = start_cluster(6 if is_drained else 3)
    for server in cluster.get_node_ids("storage")[3:]:
        cluster.run_command("server", "drain", server, "--wait")
    tenant = create_tenant_client(cluster, "acme", "--quota", "1M")
    other_tenant = create_tenant_client(cluster, "other")
    other_tenant.run_command("volume", "create", "other.db", "--size", "1M")
    cluster.run_command("volume", "create", "acme.a", "--size", 512, "--count", 410,
                        "--tenant", "acme")
    time.sleep(REPORT_DELAY)

    tenant.try_command("volume", "create", "acme.v", "--size", 512, "--count", 100)
    time.sleep(REPORT_DELAY)

    result = other_tenant.run_process("snapshot", "create", "other.db@nightly")
    assert result.returncode == 0, result.stderr
