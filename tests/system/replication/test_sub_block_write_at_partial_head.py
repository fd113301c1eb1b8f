"""A sub-block write at a partial head is merged with the block's content after the backfill."""
import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time

import nbd
import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition, wait_until

VOLUME = "v"
SECTOR_SIZE = 512
MARKER_BLOCK = 0  # The backfill copies it first.
TARGET_BLOCK = 1  # The backfill copies it last.
MAX_ATTEMPT_COUNT = 8


@contextlib.contextmanager
def cut_link(first_host, second_host):
    require_condition([name for _, name in socket.if_nameindex()] == ["lo"],
                      "the test needs a network namespace with only a loopback interface")
    rules = (f"table ip link_fault {{ chain input {{ type filter hook input priority 0;\n"
             f"ip saddr {first_host} ip daddr {second_host} drop\n"
             f"ip saddr {second_host} ip daddr {first_host} drop\n}}\n}}")
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "link_fault"], check=True)


def wait_for_chain(cluster, expected_chain):
    require_condition(wait_until(lambda: cluster.get_chain(VOLUME) == expected_chain, 30, 0.02),
                      f"chain={cluster.get_chain(VOLUME)}, expected_chain={expected_chain}")


def write_sector_during_backfill(cluster, pauses_head):
    """Returns the client and the stopped survivor, or None if this process was not scheduled in
    the 125 ms between the head's two copies."""
    cluster.run_command("volume", "create", VOLUME, "--size", "4M")
    survivor, head, middle = cluster.get_chain(VOLUME)
    client = cluster.connect_client(VOLUME)
    client.write_data(make_block("o"), TARGET_BLOCK)

    # Two members miss writes, which the survivor and a temporary member acknowledge.
    cluster.run_command("recovery", "pause")
    cluster.run_command("recovery", "set", "recovery.server_bandwidth", "32K")
    cluster.kill(middle)
    client.write_data(make_block("f") * 64, 100)
    cluster.kill(head)
    client.write_data(make_block("m"), MARKER_BLOCK)
    client.write_data(make_block("n"), TARGET_BLOCK)
    temporary = cluster.get_chain(VOLUME)[1]
    cluster.start(head)
    wait_for_chain(cluster, [survivor, head])
    client.write_data(make_block("f"), 200)  # Reconnects the gateway to `head`.
    cluster.start(middle)
    wait_for_chain(cluster, [survivor, head, middle])
    time.sleep(1)

    head_node, middle_node = cluster.get_node(head), cluster.get_node(middle)
    head_store_path = cluster.get_store_path(head)
    with cut_link(head_node["host"], middle_node["host"]):
        # The survivor stops too, so the other three replicas are merged.
        cluster.kill(survivor)
        wait_for_chain(cluster, [head, middle, temporary])
        cluster.run_command("recovery", "resume")
        require_condition(
            wait_until(lambda: make_block("m") in head_store_path.read_bytes(), 30, 0.002),
            f"the backfill of {head} did not start")
        if make_block("n") in head_store_path.read_bytes():
            return None
        if pauses_head:
            os.kill(head_node["pid"], signal.SIGSTOP)
        cookie = client.handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"s" * SECTOR_SIZE)),
                                          TARGET_BLOCK * BLOCK_SIZE)
        client.handle.poll(0)
        time.sleep(0.7)  # The source sends the last block.
        os.kill(head_node["pid"], signal.SIGCONT)
        time.sleep(0.05)

    require_condition(client.wait_for_reply(cookie, IO_TIMEOUT), "the sector write has no reply")
    return client, survivor


@pytest.mark.parametrize("pauses_head", [False, True], ids=["control", "head_paused"])
def test_sub_block_write_keeps_rest_of_block_during_merge(start_cluster, pauses_head):
    for _ in range(MAX_ATTEMPT_COUNT):
        cluster = start_cluster(server_count=4, capacity="8M", settings=["max_poll_duration=0"])
        if result := write_sector_during_backfill(cluster, pauses_head):
            break
        cluster.kill()
        shutil.rmtree(cluster.directory)
    require_condition(result, "every backfill finished too early")
    client, survivor = result
    cluster.start(survivor)
    cluster.run_command("recovery", "reset", "recovery.server_bandwidth")
    require_condition(cluster.wait_for_health(), "the volume did not heal")
    block = client.read_data(TARGET_BLOCK)
    assert block[::SECTOR_SIZE] == b"snnnnnnn", "first byte of each sector of TARGET_BLOCK"
