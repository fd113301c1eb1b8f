"""A config replica that cannot learn of a revocation gives a token no stale reads."""
from admin_api import AdminApi
from harness import IO_TIMEOUT, require_condition, wait_until
from tenant_support import create_tenant_client

STALE_HEADERS = {"Catena-Stale-After-Ms": "0"}


def test_replica_without_etcd_answers_only_the_admin_token(cluster):
    tenant = create_tenant_client(cluster, "acme")
    operator_api, tenant_api = AdminApi(cluster), AdminApi(cluster)
    tenant_api.token = (tenant.directory / "api.token").read_text().strip()
    address = operator_api.get_address(is_leader=False)

    def get_status_code(api):
        return api.send("GET", "/v1/volumes", address=address, headers=STALE_HEADERS).status

    require_condition(wait_until(lambda: get_status_code(tenant_api) == 200, IO_TIMEOUT),
                      "the follower refuses the valid token")
    cluster.kill(*cluster.get_node_ids("etcd"))

    assert wait_until(lambda: get_status_code(tenant_api) in (307, 503), IO_TIMEOUT)
    assert get_status_code(operator_api) == 200


def test_replica_without_etcd_refuses_the_status_to_a_token_for_all_tenants(cluster):
    directory = cluster.directory / "monitor"
    cluster.run_command("token", "create", "monitor", "--all-tenants", "--read-only",
                        "--dir", directory)
    api = AdminApi(cluster)
    address = api.get_address(is_leader=False)
    api.token = (directory / "api.token").read_text().strip()

    def get_status_code():
        return api.send("GET", "/v1/status", address=address, headers=STALE_HEADERS).status

    require_condition(wait_until(lambda: get_status_code() == 200, IO_TIMEOUT),
                      "the follower refuses the valid token")
    cluster.kill(*cluster.get_node_ids("etcd"))
    assert wait_until(lambda: get_status_code() in (307, 503), IO_TIMEOUT)
