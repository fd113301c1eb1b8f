"""An unreachable gateway is critical only if it may have guests."""
import time

import pytest

from harness import require_condition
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
