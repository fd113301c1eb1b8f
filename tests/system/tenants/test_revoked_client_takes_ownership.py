"""A write that a client sends after the revocation of its credential does not make it the owner."""
import time

import pytest

from harness import require_condition, wait_until
from ownership_support import (create_volume, get_owner, isolate_gateway, start_reader,
                               wait_for_connection_count)
from packet_filter import end_partition


@pytest.mark.parametrize("does_write", [True, False], ids=["write", "control"])
def test_revoked_client_does_not_acquire_the_volume(cluster, does_write):
    create_volume(cluster)
    revoked = start_reader(cluster, "local_tls")
    isolate_gateway(cluster)
    cluster.run_command("credential", "revoke", "host", "--force")
    if does_write:
        require_condition(revoked.start_write("X"), "the revoked machine is not idle")
    time.sleep(0.5)
    end_partition()
    wait_for_connection_count(cluster, 0)
    assert not wait_until(lambda: get_owner(cluster), 3)

    successor = cluster.start_vm("v", "gateway-2")
    assert successor.try_write("N"), successor.output
