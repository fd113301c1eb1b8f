"""A total of GET /v1/usage must not decrease when a record with smaller sizes is committed."""
import time

import pytest

import json
from metadata_support import connect_admin_api, get_status


@pytest.mark.parametrize("is_deleted", [True, False], ids=["volumes_deleted", "control"])
def test_usage_total_only_rises(cluster, is_deleted):
    connection, headers = connect_admin_api(cluster, get_status(cluster)["config"]["leader"])
    totals = []

    def poll_usage(duration):
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            connection.request("GET", "/v1/usage", headers=headers)
            tenants = json.load(connection.getresponse())["tenants"]
            totals.extend(tenant["provisioned_gib_hours"] for tenant in tenants)

    for index in range(3):
        cluster.run_command("volume", "create", f"v{index}", "--size", "16T")
        poll_usage(1.5)
        if is_deleted:
            cluster.run_command("volume", "delete", f"v{index}")
        poll_usage(1.5)
    assert [(first, second) for first, second in zip(totals, totals[1:]) if second < first] == []
