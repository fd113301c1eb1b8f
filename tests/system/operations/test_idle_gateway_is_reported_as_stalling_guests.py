"""The level `critical` means that guests wait or get errors, or data is lost (docs/monitoring.md).

A host is emptied of machines and shut down for patching. `status` turns CRITICAL with "gateway-2
has been unreachable, so the I/O of its guests waits", although the gateway has no client and no
volume is attached to it. That lasts until the host returns, and hides every warning in the summary.

Cause: `add_gateway_problem` in src/config/status/guest_problems.cc:114 reports every unreachable
gateway with that reason and level, without a look at its clients.
"""
import time

import pytest

from harness import require_condition
from metadata_support import get_status

UNREACHABLE_SECONDS = 8


@pytest.mark.open_bug("no_client")
@pytest.mark.parametrize("has_client", [True, False], ids=["control_with_client", "no_client"])
def test_level_is_critical_only_if_a_guest_waits(cluster, has_client):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.start_vm("v", "gateway-2" if has_client else "gateway-1").write_block("A")
    require_condition(cluster.wait_for_health(), "not healthy before the shutdown")
    cluster.stop("gateway-2")
    time.sleep(UNREACHABLE_SECONDS)

    summary = get_status(cluster)["summary"]
    assert (summary["level"] == "critical") == has_client, summary
