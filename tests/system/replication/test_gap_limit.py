"""A replica forgets no write that it holds at its limit of gaps."""

import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, require_condition, wait_until

VOLUME = "v"
MAX_GAP_COUNT = 64


def make_content(block):
    return f"block {block:09d} ".encode() * (BLOCK_SIZE // 16)


def restart_server_around_write(cluster, client, server, block):
    """Writes `block` while `server` is stopped. Returns whether `server` is a member again, which
    it must be unless it has MAX_GAP_COUNT gaps."""
    cluster.stop(server)
    client.write_data(make_content(block), block)
    cluster.start(server)
    is_at_limit = block >= 2 * MAX_GAP_COUNT
    is_member = wait_until(lambda: server in cluster.get_chain(VOLUME), 10 if is_at_limit else 60,
                           0.05)
    require_condition(is_member or is_at_limit,
                      f"server={server} did not rejoin after block={block}")
    return is_member


def restart_config_replicas(cluster):
    """A new leader resets the penalties. This only shortens the test."""
    nodes = ["config-1", "config-2", "config-3"]
    cluster.kill(*nodes)
    cluster.start(*nodes)


@pytest.mark.parametrize("restart_count", [60, 70], ids=["control_60_gaps", "70_gaps"])
def test_writes_survive_one_server_loss_after_many_rejoins(start_cluster, restart_count):
    """While recovery is paused, two members restart in turns, so each write is on the third member
    and one of them. Then the third member's disk is lost. The other two hold every write."""
    cluster = start_cluster(server_count=3, settings=["max_poll_duration=0"])
    cluster.run_command("volume", "create", VOLUME, "--size", "16M")
    full_server, *restarting_servers = cluster.get_chain(VOLUME)
    client = cluster.connect_client(VOLUME)
    cluster.run_command("recovery", "pause")
    for block_count, server in enumerate(restarting_servers * restart_count, 1):
        if not restart_server_around_write(cluster, client, server, block_count - 1):
            break
        if block_count % 6 == 0:
            restart_config_replicas(cluster)
    # A replica that rejoins with a further gap has forgotten a write.
    assert block_count == min(2 * restart_count, 2 * MAX_GAP_COUNT + 1)

    cluster.kill(full_server)
    cluster.get_store_path(full_server).unlink()
    cluster.start(full_server)
    cluster.run_command("recovery", "resume")

    content = client.read_data(0, block_count)
    if content is None:
        report = cluster.explain_volume(VOLUME)
        report += cluster.run_process("volume", "salvage", VOLUME, "--accept-loss",
                                      "--force").stdout
        content = client.read_data(0, block_count) or b""
        lost_blocks = [block for block in range(block_count)
                       if content[block * BLOCK_SIZE:(block + 1) * BLOCK_SIZE]
                       != make_content(block)]
        raise AssertionError(f"no read reply within {IO_TIMEOUT} s; "
                             f"after salvage lost_blocks={lost_blocks}\n{report}")
    assert content == b"".join(map(make_content, range(block_count)))
    assert cluster.wait_for_health(), cluster.explain_volume(VOLUME)
    assert client.read_data(0, block_count) == content
