"""A volume with one copy must get a second one while its other servers are in a crash loop.

Their penalties keep them out of every chain, so their registrations must not restart the delay
until they are replaced.
"""
import time

import pytest

from harness import make_block

SETTINGS = ["recovery.single_copy_delay=5s", "recovery.replace_delay=10s",
            "recovery.correlated_replace_delay=20s"]
FAULT_DURATION = 60


@pytest.mark.parametrize("is_restarted", [pytest.param(False, id="control"), True])
def test_volume_gets_new_copies(start_cluster, is_restarted):
    cluster = start_cluster(server_count=6, settings=SETTINGS)
    cluster.run_command("volume", "create", "disk", "--size", "8M")
    client = cluster.connect_client("disk")
    client.write_blocks("a", 0, 16)
    faulty_servers = cluster.get_chain("disk")[1:]

    copy_counts = []
    end_time = time.monotonic() + FAULT_DURATION
    while time.monotonic() < end_time:
        cluster.kill(*faulty_servers)
        client.write_data(make_block("b"), 0)
        time.sleep(1)
        if is_restarted:
            cluster.start(*faulty_servers)
        time.sleep(1)
        copy_counts.append(cluster.run_json("volume", "show", "disk")["copy_count"])

    assert copy_counts[-1] == 3, f"copy_counts={copy_counts}\n" + cluster.explain_volume("disk")
