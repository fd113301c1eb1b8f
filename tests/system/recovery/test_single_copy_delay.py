"""A volume with one reachable copy must get a second one after single_copy_delay.

One member is down for maintenance, and another one fails.
"""
import pytest

from harness import make_block, wait_until


@pytest.mark.parametrize("is_in_maintenance", [pytest.param(False, id="control"), True])
def test_volume_gets_second_copy(start_cluster, is_in_maintenance):
    cluster = start_cluster(server_count=6, settings=["recovery.single_copy_delay=5s"])
    cluster.run_command("volume", "create", "disk", "--size", "8M")
    client = cluster.connect_client("disk")
    client.write_blocks("a", 0, 16)
    _, stopped_server, failed_server = cluster.get_chain("disk")
    if is_in_maintenance:
        cluster.run_command("server", "maintenance", stopped_server, "on")
    cluster.stop(stopped_server)
    cluster.kill(failed_server)
    client.write_data(make_block("b"), 0)

    assert wait_until(lambda: cluster.run_json("volume", "show", "disk")["copy_count"] >= 2, 45), (
        cluster.explain_volume("disk"))
