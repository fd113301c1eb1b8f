"""After a restart, the blocks that were overwritten since the checkpoint cause no ENOSPC."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import BLOCK_SIZE
from faulty_disk import DELAY_READS, move_store_to_faulty_device

SERVERS = ["storage-1", "storage-2", "storage-3"]
REQUEST_BLOCKS = 2048
USED_BLOCKS = 109 * REQUEST_BLOCKS  # 85% of 1 GiB.

pytestmark = pytest.mark.loop_device


def write_all_blocks(client):
    data = os.urandom(REQUEST_BLOCKS * BLOCK_SIZE)
    for block in range(0, USED_BLOCKS, REQUEST_BLOCKS):
        client.write_data(data, block)


def get_checkpoint_sequence(cluster, server):
    with open(cluster.get_store_path(server), "rb") as store:
        return int.from_bytes(store.read(104)[96:], "little")


@pytest.mark.parametrize("is_overwritten", [False, True], ids=["control", "trigger"])
def test_no_enospc_after_restart(start_cluster, is_overwritten):
    """The servers are 85% full, and their disks take 15 ms for a read."""
    cluster = start_cluster(capacity="1G")
    cluster.run_command("volume", "create", "v", "--size", "20G")
    client = cluster.connect_client("v")
    write_all_blocks(client)
    while not all(get_checkpoint_sequence(cluster, server) for server in SERVERS):
        client.write_blocks("A", 0, 100)
    if is_overwritten:
        write_all_blocks(client)
    time.sleep(1)

    cluster.kill(*SERVERS)
    for server in SERVERS:
        move_store_to_faulty_device(cluster, server, DELAY_READS, is_started=False)
    error_numbers = []
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start, *SERVERS)
        for index in range(200):
            try:
                client.write_data(os.urandom(BLOCK_SIZE), USED_BLOCKS + index)
            except nbd.Error as error:
                error_numbers.append(error.errnum)
            time.sleep(0.02)
        start.result()
    assert error_numbers == [], f"{len(error_numbers)} of 200 writes failed"
