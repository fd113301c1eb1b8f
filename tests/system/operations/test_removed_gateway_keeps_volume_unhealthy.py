"""`gateway remove` ends `gateway_unreachable` for the volumes that had a client there."""
import time

import pytest

from harness import require_condition, wait_until
from metadata_support import has_problem, require_status

REPORT_TIMEOUT = 15


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"],
                         ids=["control_other_gateway", "removed_gateway"])
def test_no_volume_is_unhealthy_after_the_removal(cluster, gateway):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    machine = cluster.start_vm("v", gateway)
    machine.write_block("A")
    time.sleep(2)
    cluster.kill("gateway-2")
    machine.process.kill()
    require_status(cluster, lambda status: has_problem(status, "gateway_unreachable"), "an outage")
    cluster.run_command("gateway", "remove", "gateway-2")
    require_condition(cluster.wait_for_health(), "not healthy after the removal")

    assert wait_until(lambda: not cluster.run_json("volume", "list", "--unhealthy"),
                      REPORT_TIMEOUT), cluster.run_command("volume", "list", "--unhealthy")
