"""After an interrupted repair every source is asked again, before a backfill erases its blocks."""
import contextlib
import os
import signal
import socket
import subprocess
import time

import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition, wait_until
from test_repair_coverage_limit import FILLER_VOLUME, VOLUME, damage_map_pages


@contextlib.contextmanager
def drop_block_replies(source_host, destination_host):
    """Drops the backfill packets that contain a block. Yields a predicate: has one been dropped?"""
    require_condition([name for _, name in socket.if_nameindex()] == ["lo"],
                      "the test needs a network namespace with only a loopback interface")
    rules = ("table ip packet_loss { chain input { type filter hook input priority 0;\n"
             f"ip saddr {source_host} ip daddr {destination_host} ip dscp cs1 "
             f"meta length > {BLOCK_SIZE} counter drop\n}}\n}}")
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield lambda: b"packets 0 " not in subprocess.check_output(["nft", "list", "ruleset"])
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "packet_loss"], check=True)


@pytest.mark.parametrize("pause_seconds", [0.5, 3.5], ids=["control", "grant_expired"])
def test_interrupted_repair_keeps_block_that_two_members_hold(start_cluster, pause_seconds):
    cluster = start_cluster(server_count=3, capacity="16M",
                            settings=["max_poll_duration=0", "failure_timeout=5s"])
    for volume in (VOLUME, FILLER_VOLUME):
        cluster.run_command("volume", "create", volume, "--size", "4M")
    full_server, first_source, second_source = cluster.get_chain(VOLUME)
    client = cluster.connect_client(VOLUME)
    client.write_data(make_block("o"), 1)  # All three members keep this block from now on.

    # Each restart leaves a gap of one trim. The pause stands for a backfill that has to wait.
    cluster.run_command("recovery", "pause")
    for server in (first_source, second_source) * 2:
        cluster.stop(server)
        cookie = client.handle.aio_trim(BLOCK_SIZE, 0)
        require_condition(client.wait_for_reply(cookie, IO_TIMEOUT), "the trim has no reply")
        cluster.start(server)
        require_condition(wait_until(lambda: server in cluster.get_chain(VOLUME), 60, 0.05),
                          f"server={server} did not rejoin")
    time.sleep(1)
    filler_client = cluster.connect_client(FILLER_VOLUME)
    for _ in range(3000):  # These writes cause checkpoints, which store the map pages.
        filler_client.write_data(make_block("f"), 0)
    filler_client.close_connection()
    cluster.run_command("volume", "delete", FILLER_VOLUME, "--force")
    cluster.kill(full_server)
    damage_map_pages(cluster, full_server)
    cluster.start(full_server)
    time.sleep(3)

    # `full_server` and the config replicas pause while a repair reply is in transit. A grant lasts
    # for 3 s, so after a longer pause it expires between that reply's install and its verification.
    full_node = cluster.get_node(full_server)
    paused_pids = [full_node["pid"],
                   *(cluster.get_node(f"config-{index}")["pid"] for index in (1, 2, 3))]
    with drop_block_replies(cluster.get_node(second_source)["host"], full_node["host"]) as has_drop:
        cluster.run_command("recovery", "resume")
        require_condition(wait_until(has_drop, 30, 0.01), f"{second_source} sent no block")
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
    time.sleep(pause_seconds)  # TCP retransmits the reply.
    for pid in paused_pids:
        os.kill(pid, signal.SIGCONT)

    require_condition(
        wait_until(lambda: cluster.run_json("volume", "show", VOLUME)["copy_count"] == 3, 90, 1),
        f"no third copy:\n{cluster.explain_volume(VOLUME)}")
    is_content_correct = client.read_data(1) == make_block("o")
    assert is_content_correct, cluster.explain_volume(VOLUME)
