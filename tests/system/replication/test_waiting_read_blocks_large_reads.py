"""While a read waits for the holder of a damaged block, the rest of its volume is readable."""
import contextlib
import os
import time

import nbd
import pytest

from harness import BLOCK_SIZE, make_block, require_condition
from light_reader import run_light_reader
from test_delete_order_ignores_damage import damage_data_block

FRAGMENT_BLOCK_COUNT = 64
READ_TIMEOUT = 10


def start_read(client, first_block, block_count):
    buffer = nbd.Buffer(block_count * BLOCK_SIZE)
    return client.handle.aio_pread(buffer, first_block * BLOCK_SIZE)


@pytest.mark.parametrize("has_light_volume", [True, False],
                         ids=["light_volume", "control_no_light_volume"])
def test_intact_blocks_are_readable_while_a_read_waits(start_cluster, has_light_volume):
    cluster = start_cluster(server_count=3)
    for volume in ("v", "other"):
        cluster.run_command("volume", "create", volume, "--size", "4M")
    client = cluster.connect_client("v")
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(4 * FRAGMENT_BLOCK_COUNT)]
    client.write_data(b"".join(blocks), 0)
    *survivors, former_member = cluster.get_chain("v")
    cluster.kill(former_member)
    client.write_data(make_block("A"), len(blocks))
    other_client = cluster.connect_client("other", "gateway-2")
    other_client.write_data(make_block("A"), 0)
    time.sleep(3)  # The records are committed, and neither volume counts as light any longer.
    for server in survivors:
        damage_data_block(cluster, server, blocks[5])

    with run_light_reader(other_client) if has_light_volume else contextlib.nullcontext():
        waiting_read = start_read(client, 0, FRAGMENT_BLOCK_COUNT)
        require_condition(not client.wait_for_reply(waiting_read, 3), "the read does not wait")
        intact_read = start_read(client, 2 * FRAGMENT_BLOCK_COUNT, 16)

        assert client.wait_for_reply(intact_read, READ_TIMEOUT), (
            f"no reply to a read of 64 KiB of intact data within {READ_TIMEOUT} s\n"
            + cluster.explain_volume("v"))
