"""An unreachable gateway is critical only if it may have guests."""
import time

import pytest

from harness import HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import get_status

UNREACHABLE_SECONDS = 8


@pytest.mark.parametrize("has_client", [True, False], ids=["control_with_client", "no_client"])
def test_level_is_critical_only_if_a_guest_waits(cluster, has_client):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.start_vm("v", "gateway-2" if has_client else "gateway-1").write_block("A")
    require_condition(cluster.wait_for_health(), "not healthy before the shutdown")
    cluster.stop("gateway-2")
    time.sleep(UNREACHABLE_SECONDS)

    summary = get_status(cluster)["summary"]
    assert (summary["level"] == "critical") == has_client, summary


@pytest.mark.open_bug
def test_gateway_without_clients_is_not_critical_after_an_election(cluster):
    """Only the leader that was in office at the shutdown has the gateway's last report."""
    require_condition(cluster.wait_for_health(), "not healthy before the shutdown")
    cluster.stop("gateway-2")
    replicas = cluster.get_node_ids("config")
    cluster.kill(*replicas)
    cluster.start(*replicas)
    problems = []

    def find_problems():
        problems.extend(problem for problem in (get_status(cluster) or {}).get("problems", [])
                        if problem["kind"] == "gateway_unreachable"
                        and "gateway-2" in problem["reason"])
        return problems

    require_condition(wait_until(find_problems, HEAL_TIMEOUT), "gateway-2 is not reported")
    assert problems[0]["severity"] != "critical", problems
