"""Concurrent clones by a tenant's token stay within its limit of volumes."""
import json
import time

from admin_api import AdminApi
from tenant_support import create_tenant_client, get_tenant

MAX_VOLUME_COUNT = 1000
REQUEST_COUNT = 8  # A tenant may have this many requests in progress.
BATCH_SIZE = 10
PAUSE_SECONDS = 0.3  # Until all requests wait for the chain of their source.


def test_concurrent_clones_stay_within_the_volume_limit(start_cluster):
    cluster = start_cluster(4, capacity="1G")
    tenant = create_tenant_client(cluster, "acme")
    cluster.run_command("volume", "create", "acme.image", "--size", 512, "--tenant", "acme")
    cluster.run_command("snapshot", "create", "acme.image@base")
    cluster.run_command("volume", "create", "acme.idle", "--size", 512, "--tenant", "acme",
                        "--count", MAX_VOLUME_COUNT - BATCH_SIZE - 1)
    api = AdminApi(cluster)
    address = api.get_address()
    headers = {"Authorization": f"Bearer {(tenant.directory / 'api.token').read_text().strip()}"}
    connections = [api.connect(address) for _ in range(REQUEST_COUNT)]
    for connection in connections:
        connection.connect()
    head = cluster.get_chain("acme.image")[0]

    cluster.pause(head)
    for index, connection in enumerate(connections):
        body = json.dumps({"new_name": f"acme.batch{index}-", "count": BATCH_SIZE})
        connection.request("POST", "/v1/volumes/acme.image/snapshots/base/clone", body, headers)
    time.sleep(PAUSE_SECONDS)
    cluster.resume(head)
    statuses = [connection.getresponse().status for connection in connections]

    assert get_tenant(cluster, "acme")["volume_count"] == MAX_VOLUME_COUNT, statuses
    assert statuses.count(507) == REQUEST_COUNT - 1, statuses
