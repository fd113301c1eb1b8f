"""On a full server, overwrites continue while a write of new blocks waits for space."""
import contextlib
import os
import time

import pytest

from harness import BLOCK_SIZE, require_condition
from light_reader import run_light_reader

FRAGMENT_BLOCK_COUNT = 64
WRITE_TIMEOUT = 10


def write_until_one_waits(client):
    data = os.urandom(FRAGMENT_BLOCK_COUNT * BLOCK_SIZE)
    for first_block in range(0, 1 << 14, FRAGMENT_BLOCK_COUNT):
        if not client.wait_for_reply(client.start_write(data, first_block), 3):
            return
    require_condition(False, "no write waits for space")


def start_waiting_write(start_cluster):
    """Returns the cluster, the client of v0, one of whose writes waits, and another client."""
    cluster = start_cluster(server_count=6, capacity="32M",
                            settings=["recovery.server_bandwidth=64K"])
    cluster.run_command("volume", "create", "v", "--size", "64M", "--count", "6")
    chain = set(cluster.get_chain("v0"))
    # Each server of v0 gets a replica that can move away, which takes over a minute.
    for index in range(1, 6):
        if chain & set(cluster.get_chain(f"v{index}")):
            other_client = cluster.connect_client(f"v{index}", "gateway-2")
            other_client.write_data(os.urandom(1024 * BLOCK_SIZE), 0)
    client = cluster.connect_client("v0")
    write_until_one_waits(client)
    time.sleep(2)  # No volume counts as light any longer.
    return cluster, client, other_client


@pytest.mark.parametrize("has_light_volume", [True, False],
                         ids=["light_volume", "control_no_light_volume"])
def test_large_overwrite_continues_while_a_write_waits(start_cluster, has_light_volume):
    cluster, client, other_client = start_waiting_write(start_cluster)

    with run_light_reader(other_client) if has_light_volume else contextlib.nullcontext():
        time.sleep(2)
        overwrite = client.start_write(os.urandom(16 * BLOCK_SIZE), 0)

        assert client.wait_for_reply(overwrite, WRITE_TIMEOUT), (
            f"no reply to an overwrite of 64 KiB within {WRITE_TIMEOUT} s\n"
            + cluster.explain_volume("v0"))


@pytest.mark.parametrize("overwrite_count", [400, 200], ids=["beyond_window", "control"])
def test_many_overwrites_continue_while_a_write_waits(start_cluster, overwrite_count):
    cluster, client, _ = start_waiting_write(start_cluster)

    for block in range(overwrite_count):
        overwrite = client.start_write(os.urandom(BLOCK_SIZE), block)

        assert client.wait_for_reply(overwrite, WRITE_TIMEOUT), (
            f"no reply to the overwrite of block={block} within {WRITE_TIMEOUT} s\n"
            + cluster.explain_volume("v0"))
