"""A replaced server that returns after eight restarts of the zone causes no report of a loss.

Each restart adds a rollback, so the record has merged some. In the control the server's copy is not
yet replaced.
"""
import pytest

from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import require_server_count

SERVERS = [f"storage-{number}" for number in range(1, 5)]
RESTART_COUNT = 8


@pytest.mark.parametrize("replace_delay", ["1s", "1h"], ids=["replaced", "control_retained"])
def test_returning_former_copy_causes_no_loss(start_cluster, replace_delay):
    cluster = start_cluster(server_count=len(SERVERS), settings=[
        "recovery.rebalance=false", f"recovery.replace_delay={replace_delay}",
        f"recovery.correlated_replace_delay={replace_delay}"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")

    def is_settled(copy_count):
        volume = cluster.run_json("volume", "show", "v")
        return len(volume["chain"]) == volume["copy_count"] == copy_count

    client.write_blocks("A", 0, 1)
    cluster.kill(*SERVERS)
    cluster.start(*SERVERS)
    client.write_blocks("A", 1, 1)
    require_condition(cluster.wait_for_health(), "not healthy after the first restart")
    failed_server = cluster.get_chain("v")[-1]
    other_servers = [server for server in SERVERS if server != failed_server]
    cluster.kill(failed_server)
    client.write_blocks("A", 2, 1)
    copy_count = 3 if replace_delay == "1s" else 2
    for block in range(3, 3 + RESTART_COUNT):
        require_condition(wait_until(lambda: is_settled(copy_count), HEAL_TIMEOUT), "not settled")
        cluster.kill(*other_servers)
        cluster.start(*other_servers)
        client.write_blocks("A", block, 1)

    cluster.start(failed_server)
    require_server_count(cluster, len(SERVERS))
    require_condition(cluster.wait_for_health(), "not healthy after the return")

    data_loss = cluster.run_json("volume", "show", "v")["data_loss"]
    assert (data_loss, client.read_data(0) == make_block("A")) == ("", True)
