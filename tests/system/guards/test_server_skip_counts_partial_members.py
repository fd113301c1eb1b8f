"""`server skip` lists a volume as blocked if its two fresh members are both partial.

Two new copies are being made when the zone loses its power, and the only full copy does not return.
"""
import pytest

from harness import (BLOCK_SIZE, CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition,
                     wait_until)
from metadata_support import require_server_count, wait_for_stamps

SERVERS = [f"storage-{number}" for number in range(1, 6)]
MIB = 1 << 20
WRITE_TIMEOUT = 15


@pytest.mark.parametrize("bandwidth, copy_count", [("100K", 1), ("200M", 3)],
                         ids=["partial_members", "control_full_members"])
def test_skip_lists_a_volume_that_cannot_resume(start_cluster, bandwidth, copy_count):
    cluster = start_cluster(server_count=len(SERVERS), settings=[
        "recovery.rebalance=false", f"recovery.server_bandwidth={bandwidth}"])
    cluster.run_command("volume", "create", "v", "--size", "16M")
    client = cluster.connect_client("v")
    for offset in range(0, 16 * MIB, MIB):
        client.write_data(b"A" * MIB, offset // BLOCK_SIZE)
    full_server, *lost_servers = cluster.get_chain("v")
    cluster.kill(*lost_servers)
    for server in lost_servers:
        cluster.run_command("server", "remove", server)
    new_servers = set(SERVERS) - {full_server, *lost_servers}
    require_condition(wait_until(
        lambda: set(cluster.get_chain("v")) == {full_server, *new_servers}
        and cluster.run_json("volume", "show", "v")["copy_count"] == copy_count, HEAL_TIMEOUT),
        cluster.explain_volume("v"))
    cluster.run_command("recovery", "pause")
    wait_for_stamps(cluster)
    cluster.kill(*CONFIG_NODES, full_server, *new_servers)
    cluster.start(*CONFIG_NODES, *new_servers)
    require_server_count(cluster, len(new_servers))
    cluster.run_command("recovery", "resume")

    report = cluster.run_json("server", "skip", full_server)
    has_resumed = client.wait_for_reply(client.start_write(make_block("B"), 0), WRITE_TIMEOUT)

    assert (report["resumable_count"], report["blocked_count"]) == (
        (1, 0) if has_resumed else (0, 1)), cluster.explain_volume("v")
