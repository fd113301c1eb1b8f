"""One GET of a tenant's read-only token crashes the config leader.

Promises (docs/api.md, Stale reads; docs/tenants.md): a `GET` with `Catena-Stale-After-Ms: N` is
answered from memory by any replica, and a read-only token only reads.

What goes wrong: `GET /v1/volumes/NAME/snapshots` or `/position` with `Catena-Stale-After-Ms: 0`
gets the wrong answer `200 {}` from the leader, whose process then dies. Each successor dies of the
same request, so a tenant can keep the zone without a leader. A larger N has the same effect when
the leader cannot confirm its leadership in that time.

Cause: `ConfigService::answer_stale_query` (src/config/config_service.cc) passes a callback that
writes to its local variable `result`, and assumes that the leader calls it before returning. These
two queries wait for the volume's chain (`AdminDispatcher::handle_request`), so the callback later
writes into a stack frame that no longer exists.
"""
import pytest

from admin_api import AdminApi
from harness import require_condition, wait_until

CRASH_TIMEOUT = 3


@pytest.mark.open_bug("stale-position", "stale-snapshots")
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
