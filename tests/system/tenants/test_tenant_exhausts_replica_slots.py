"""A tenant with a quota of 1 MiB stops the snapshots and new volumes of all other tenants.

Promise (docs/tenants.md): a tenant's token manages only that tenant's volumes, within its quota and
the limits of that page.

What goes wrong: the tenant creates empty volumes of 512 bytes, and 128 snapshots of each. Each
snapshot takes a replica slot on three servers and none of the quota. Once the slots are gone,
another tenant's `snapshot create` and `volume create` fail on servers that are 99% free. The limit
of 1,000 volumes allows 128,000 snapshots, which fill the 65,536 slots of five servers of any size.
The refusals also give the tenants the ids of the servers, which they are promised not to see.

Cause: `SnapshotCatalog::check_slots` (src/config/snapshots/snapshot_catalog.cc) limits the slots
only for each server. `check_tenant_limits` (src/config/api/authorization.cc) counts no snapshots,
and a snapshot without data adds nothing to `snapshot_bytes`.
"""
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


@pytest.mark.open_bug("many")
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
