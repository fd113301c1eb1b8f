"""The heal deadline excludes, and counts, the volumes that wait for the operator.

After a power loss with one server missing, its volumes wait without a timeout until the operator
runs `server skip`. They get a deadline only then.
"""
import time

import pytest

from harness import CONFIG_NODES, require_condition, wait_until
from metadata_support import fill_volume, get_status, require_status, wait_for_stamps

SERVERS = [f"storage-{number}" for number in range(1, 5)]
DEADLINE_MARGIN_SECONDS = 3


@pytest.mark.parametrize("is_skipped", [True, False], ids=["control_skipped", "not_skipped"])
def test_published_heal_deadline_is_met(start_cluster, is_skipped):
    cluster = start_cluster(server_count=4, settings=["recovery.replace_delay=8s"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    require_condition(cluster.wait_for_health(), "not healthy before the power loss")
    wait_for_stamps(cluster)
    missing_server = cluster.get_chain("v")[0]
    cluster.kill(*CONFIG_NODES, *SERVERS, "gateway-1", "gateway-2")
    cluster.start(*CONFIG_NODES, *(set(SERVERS) - {missing_server}), "gateway-1", "gateway-2")
    require_status(cluster, lambda status: status["volumes"]["unavailable"] == 1, "v waits")
    if is_skipped:
        cluster.run_command("server", "skip", missing_server)
    time.sleep(2)

    recovery = get_status(cluster)["recovery"]
    deadline = recovery.get("heal_deadline")
    if not deadline:
        if not is_skipped:
            assert recovery["volumes_awaiting_operator"] == 1
            report = cluster.run_process("status").stdout
            assert "no deadline for 1 volume" in report and "new copies start" not in report, report
        return
    first_report = cluster.run_process("status").stdout
    require_condition(deadline - time.time() < 70, f"unexpected heal_deadline={deadline}")
    is_healed = wait_until(lambda: get_status(cluster)["volumes"]["healthy"] == 1,
                           deadline - time.time() + DEADLINE_MARGIN_SECONDS, interval=1)
    assert is_healed, f"published:\n{first_report}\nlater:\n{cluster.run_process('status').stdout}"
