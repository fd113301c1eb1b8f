"""The leader answers a stale read that needs the volume's chain, and keeps running."""
import pytest

from admin_api import AdminApi
from harness import require_condition, wait_until

CRASH_TIMEOUT = 3


@pytest.mark.parametrize("resource", ["snapshots", "position"])
@pytest.mark.parametrize("headers", [{"Catena-Stale-After-Ms": "0"}, {}], ids=["stale", "control"])
def test_leader_survives_a_read(start_cluster, headers, resource):
    cluster = start_cluster(3)
    cluster.run_command("tenant", "create", "acme")
    cluster.run_command("volume", "create", "acme.v", "--size", "1M", "--tenant", "acme")
    cluster.run_command("snapshot", "create", "acme.v@s")
    token_directory = cluster.directory / "token"
    cluster.run_command("token", "create", "viewer", "--tenant", "acme", "--read-only",
                        "--dir", token_directory)
    api = AdminApi(cluster)
    api.token = (token_directory / "api.token").read_text().strip()

    response = api.send("GET", f"/v1/volumes/acme.v/{resource}", headers=headers)
    require_condition(response.status in (200, 503), f"{response.status}: {response.text}")

    def list_ended_replicas():
        return [node["id"] for node in cluster.ps("config") if node["pid"] is None]

    wait_until(list_ended_replicas, CRASH_TIMEOUT)
    assert list_ended_replicas() == [], f"the answer was {response.status} {response.text}"
    assert response.status == 503 or response.parse_json() != {}
