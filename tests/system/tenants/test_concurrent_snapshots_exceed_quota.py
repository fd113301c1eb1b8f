"""Concurrent snapshots of a tenant's volumes stay within its quota."""
import concurrent.futures
import json
import threading

import pytest

from admin_api import AdminApi
from cluster import MIB
from harness import BLOCK_SIZE, require_condition, wait_until
from tenant_support import create_tenant_client, get_tenant
from volume_support import fill_blocks, list_volumes

VOLUME_COUNT = 8  # A tenant may have this many requests in progress.
VOLUME_SIZE = 4 * MIB
QUOTA_BYTES = (VOLUME_COUNT + 1) * VOLUME_SIZE


@pytest.mark.parametrize("thread_count", [VOLUME_COUNT, 1], ids=["concurrent", "control"])
def test_snapshots_stay_within_the_quota(start_cluster, thread_count):
    cluster = start_cluster(3, capacity="128M")
    tenant = create_tenant_client(cluster, "acme", "--quota", QUOTA_BYTES)
    tenant.run_command("volume", "create", "acme.v", "--size", VOLUME_SIZE, "--count", VOLUME_COUNT)
    names = list(list_volumes(cluster))
    for name in names:
        fill_blocks(cluster, name, "A", VOLUME_SIZE // BLOCK_SIZE)
    require_condition(wait_until(lambda: all(volume["used_bytes"] == VOLUME_SIZE
                                             for volume in list_volumes(cluster).values()), 30),
                      "the leader does not know the used space")
    api = AdminApi(cluster)
    address = api.get_address()
    headers = {"Authorization": f"Bearer {(tenant.directory / 'api.token').read_text().strip()}"}
    barrier = threading.Barrier(thread_count)

    def create_snapshot(name):
        connection = api.connect(address)
        connection.connect()
        barrier.wait(30)
        connection.request("POST", f"/v1/volumes/{name}/snapshots",
                           json.dumps({"snapshot": "nightly"}), headers)
        return connection.getresponse().status

    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        statuses = list(executor.map(create_snapshot, names))
    require_condition(200 in statuses and set(statuses) <= {200, 507}, f"statuses={statuses}")

    usage = get_tenant(cluster, "acme")
    assert usage["provisioned_bytes"] + usage["snapshot_bytes"] <= QUOTA_BYTES, (statuses, usage)
