"""The config store keeps the history of a tenant's name."""

import pytest

from admin_api import AdminApi
from cluster import wait_until

pytestmark = pytest.mark.host_environment


def test_deletion_without_an_id_keeps_the_newer_tenant_after_a_restart(cluster):
    def try_deletion():
        status = AdminApi(cluster).send("DELETE", "/v1/tenants/acme").status
        return status not in (307, 503, 504) and status

    cluster.run("tenant", "create", "acme")
    cluster.run("tenant", "delete", "acme")
    cluster.run("tenant", "create", "acme")
    replicas = cluster.get_node_ids("config")
    cluster.kill(*replicas)
    cluster.start(*replicas)
    assert wait_until(try_deletion, "a leader answers the deletion") == 428
    assert "acme" in [tenant["name"] for tenant in cluster.run_json("tenant", "list")]
