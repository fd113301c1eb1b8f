"""A lost map page is repaired from members whose coverage exceeds one reply."""
import os
import struct
import time

import nbd
import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition, wait_until

VOLUME = "v"
FILLER_VOLUME = "filler"
OLD_BLOCK_COUNT = 8  # Written while all three members are full, and never again.
OLD_CONTENT = make_block("o") * OLD_BLOCK_COUNT


def damage_map_pages(cluster, server):
    """Changes one byte in each block of the map page area. See docs/disk-format.md, Layout."""
    with open(cluster.get_store_path(server), "r+b") as store:
        log_blocks, checkpoint_blocks, page_blocks = struct.unpack("<3Q", store.read(88)[64:])
        first_page = 1 + log_blocks + 2 * checkpoint_blocks
        for page in range(first_page, first_page + page_blocks):
            (value,) = os.pread(store.fileno(), 1, page * BLOCK_SIZE + 7)
            os.pwrite(store.fileno(), bytes([value ^ 1]), page * BLOCK_SIZE + 7)
    require_condition(cluster.check_store(server)["damaged_pages"], f"no page on server={server}")


def create_gaps_and_damage(start_cluster, gap_count):
    """Two members restart `gap_count` times each before their backfill runs. Then the map pages of
    the third member are damaged. Returns the cluster and a client."""
    cluster = start_cluster(server_count=3, capacity="16M", settings=["max_poll_duration=0"])
    for volume in (VOLUME, FILLER_VOLUME):
        cluster.run_command("volume", "create", volume, "--size", "4M")
    full_server, *restarting_servers = cluster.get_chain(VOLUME)
    client = cluster.connect_client(VOLUME)
    client.write_data(OLD_CONTENT, 0)
    cluster.run_command("recovery", "pause")
    for index, server in enumerate(restarting_servers * gap_count):
        cluster.stop(server)
        client.write_data(make_block("n"), OLD_BLOCK_COUNT + index)
        cluster.start(server)
        require_condition(wait_until(lambda: server in cluster.get_chain(VOLUME), 60, 0.05),
                          f"server={server} did not rejoin")
        if index % 6 == 5:  # A new leader resets the penalties. This only shortens the test.
            cluster.kill("config-1", "config-2", "config-3")
            cluster.start("config-1", "config-2", "config-3")
    time.sleep(1)
    filler_client = cluster.connect_client(FILLER_VOLUME)
    for _ in range(3000):  # These writes cause checkpoints, which store the map pages.
        filler_client.write_data(make_block("f"), 0)
    filler_client.close_connection()
    cluster.run_command("volume", "delete", FILLER_VOLUME, "--force")
    cluster.kill(full_server)
    damage_map_pages(cluster, full_server)
    cluster.start(full_server)
    return cluster, client


def read_old_blocks(client):
    """Returns "correct", "wrong data", "no reply" or the name of the errno."""
    buffer = nbd.Buffer(len(OLD_CONTENT))
    try:
        if not client.wait_for_reply(client.handle.aio_pread(buffer, 0), 2 * IO_TIMEOUT):
            return "no reply"
    except nbd.Error as error:
        return error.errno
    return "correct" if buffer.to_bytearray() == OLD_CONTENT else "wrong data"


@pytest.mark.parametrize("gap_count", [7, 11], ids=["control", "11_gaps"])
def test_read_repairs_lost_map_page(start_cluster, gap_count):
    _, client = create_gaps_and_damage(start_cluster, gap_count)
    assert read_old_blocks(client) == "correct"


def wait_for_three_copies(cluster):
    """Returns False after 240 s, or once `volume explain` has not changed for IO_TIMEOUT."""
    deadline = time.monotonic() + 240
    explanations = set()
    while cluster.run_json("volume", "show", VOLUME)["copy_count"] < 3:
        explanations.add(cluster.explain_volume(VOLUME))
        if not wait_until(lambda: cluster.explain_volume(VOLUME) not in explanations
                          or cluster.run_json("volume", "show", VOLUME)["copy_count"] == 3,
                          IO_TIMEOUT, 1) or time.monotonic() > deadline:
            return False
    return True


@pytest.mark.parametrize("gap_count", [7, 11], ids=["control", "11_gaps"])
def test_recovery_keeps_blocks_that_two_members_hold(start_cluster, gap_count):
    cluster, client = create_gaps_and_damage(start_cluster, gap_count)
    # Replies under a grant get the same limit at this rate, or with the smallest backfill window.
    cluster.run_command("recovery", "set", "recovery.server_bandwidth", "48K")
    cluster.run_command("recovery", "resume")
    has_three_copies = wait_for_three_copies(cluster)  # It takes 116 s with 11 gaps.
    cluster.run_command("recovery", "reset", "recovery.server_bandwidth")
    cluster.wait_for_health(20)
    assert (read_old_blocks(client), has_three_copies) == ("correct", True), (
        cluster.explain_volume(VOLUME))
