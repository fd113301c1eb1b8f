"""A tenant's empty snapshots and volumes leave replica slots to the other tenants."""
import time

import pytest

from admin_api import AdminApi
from harness import require_condition
from tenant_support import create_tenant_client

MAX_SNAPSHOT_COUNT = 128
VOLUME_COUNT = 5  # A store of 64 MiB has 512 slots.
TIMEOUT = 100


def create_snapshots(cluster, tenant, snapshot_count):
    """Takes up to `snapshot_count` snapshots of each volume, until one is refused for good."""
    api = AdminApi(cluster)
    address = api.get_address()
    api.token = (tenant.directory / "api.token").read_text().strip()
    deadline = time.monotonic() + TIMEOUT
    for volume_index in range(VOLUME_COUNT):
        for index in range(snapshot_count):
            while (status := api.send("POST", f"/v1/volumes/acme.v{volume_index}/snapshots",
                                      {"snapshot": f"s{index}"}, address).status) == 503:
                require_condition(time.monotonic() < deadline, f"503 for {TIMEOUT} s")
                time.sleep(0.1)
            if status != 200:
                return


@pytest.mark.parametrize("snapshot_count", [MAX_SNAPSHOT_COUNT, 1], ids=["many", "control"])
def test_other_tenant_can_snapshot_and_create(start_cluster, snapshot_count):
    cluster = start_cluster(3)
    small_tenant = create_tenant_client(cluster, "acme", "--quota", "1M")
    other_tenant = create_tenant_client(cluster, "other", "--quota", "32M")
    other_tenant.run_command("volume", "create", "other.db", "--size", "4M")
    small_tenant.run_command("volume", "create", "acme.v", "--size", 512, "--count", VOLUME_COUNT)

    create_snapshots(cluster, small_tenant, snapshot_count)
    time.sleep(3)  # The heartbeats count the last snapshots.

    results = [other_tenant.run_process("snapshot", "create", "other.db@nightly"),
               other_tenant.run_process("volume", "create", "other.web", "--size", "4M",
                                        "--count", 7)]
    assert [result.stderr for result in results if result.returncode != 0] == []


def test_empty_volumes_leave_slots_to_another_tenant(cluster):
    small_tenant = create_tenant_client(cluster, "acme", "--quota", "1M")
    other_tenant = create_tenant_client(cluster, "other")
    cluster.run_command("volume", "create", "acme.a", "--size", 512, "--count", 300,
                        "--tenant", "acme")
    time.sleep(3)  # The heartbeats count the last volumes.

    result = small_tenant.run_process("volume", "create", "acme.b", "--size", 512)

    assert result.returncode == 1 and "has its share" in result.stderr
    other_tenant.run_command("volume", "create", "other.db", "--size", "4M", "--count", 7)


def test_refusal_names_no_server(cluster):
    tenant = create_tenant_client(cluster, "acme")
    tenant.run_command("volume", "create", "acme.storage-1", "--size", "1M")
    cluster.run_command("volume", "create", "idle", "--size", "1M", "--count", 504)
    time.sleep(3)

    result = tenant.run_process("snapshot", "create", "acme.storage-1@s")

    assert result.returncode == 1 and "a server holds its maximum" in result.stderr
