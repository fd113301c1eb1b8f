"""`volume salvage` must report an upper bound on the bytes of the lost writes."""
import json

import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition, wait_until

VOLUME = "v"
LOST_BLOCK_COUNT = 256


def get_salvage_report(cluster, *options):
    return json.loads(cluster.run_command("volume", "salvage", VOLUME, "--json", *options))


@pytest.mark.parametrize("case", ["control", "write_zeroes", "before_merge"])
def test_max_lost_bytes_is_upper_bound(start_cluster, case):
    """Both servers that hold 1 MiB of acknowledged writes are lost."""
    cluster = start_cluster(server_count=5, capacity="16M", settings=["max_poll_duration=0"])
    cluster.run_command("volume", "create", VOLUME, "--size", "4M")
    survivor, *absent_servers = cluster.get_chain(VOLUME)
    client = cluster.connect_client(VOLUME)
    client.write_data(make_block("o") * LOST_BLOCK_COUNT, 0)
    cluster.kill(*absent_servers)
    if case == "write_zeroes":
        cookie = client.handle.aio_zero(LOST_BLOCK_COUNT * BLOCK_SIZE, 0)
        require_condition(client.wait_for_reply(cookie, IO_TIMEOUT), "WRITE_ZEROES has no reply")
    else:
        client.write_data(make_block("n") * LOST_BLOCK_COUNT, 0)
    client.write_data(make_block("p"), 1000)
    client.read_data(1000)
    first_temporary = cluster.get_chain(VOLUME)[1]
    cluster.kill(first_temporary)
    client.write_data(make_block("q"), 1000)
    if case == "before_merge":
        cluster.run_command("recovery", "pause")
    cluster.kill(survivor)
    cluster.start(*absent_servers)
    for server in (survivor, first_temporary):
        cluster.run_command("server", "remove", server, "--force")
    require_condition(wait_until(lambda: set(absent_servers) < set(cluster.get_chain(VOLUME)), 30),
                      "the returned replicas did not rejoin")
    if case != "before_merge":
        require_condition(wait_until(lambda: not get_salvage_report(cluster)["needs_merge"], 30),
                          "the merge did not finish")
    report_text = cluster.run_command("volume", "salvage", VOLUME)
    max_lost_bytes = get_salvage_report(cluster)["max_lost_bytes"]

    cluster.run_command("recovery", "resume")
    require_condition(wait_until(lambda: not get_salvage_report(cluster)["needs_merge"], 30),
                      "the merge did not finish")
    cluster.run_command("volume", "salvage", VOLUME, "--accept-loss", "--force")
    assert client.read_data(0) is None, "the client that wrote the lost data continues"
    client.handle.shutdown()  # The process becomes a new client.
    new_client = cluster.connect_client(VOLUME, "gateway-2")
    stale_bytes = new_client.read_data(0, LOST_BLOCK_COUNT).count(b"o")
    require_condition(stale_bytes > 0, "no write was lost")
    assert max_lost_bytes >= stale_bytes, report_text
