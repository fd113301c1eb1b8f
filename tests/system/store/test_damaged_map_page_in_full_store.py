"""One flipped bit in a map page of one member, on servers that are nearly or completely full."""
import errno
import os
import time

import nbd
import pytest

from disk_support import find_map_pages
from harness import BLOCK_SIZE, HEAL_TIMEOUT, require_condition, wait_until

CAPACITY_BLOCKS = 512 * 256  # 512 MiB.
WRITE_BLOCKS = 64
DAMAGED_BLOCK = 1000
CACHE_EVICTION_DELAY = 12  # An idle store keeps only 1 MiB of map pages after 5 to 10 s.


def fill_volume(client, block_count):
    """Writes up to `block_count` blocks from block 0. Returns the number written before ENOSPC."""
    data = os.urandom(WRITE_BLOCKS * BLOCK_SIZE)
    for block in range(0, block_count, WRITE_BLOCKS):
        try:
            client.write_data(data, block)
        except nbd.Error as error:
            require_condition(error.errnum == errno.ENOSPC, f"unexpected error={error}")
            return block
    return block_count


def flip_bit_in_map_page(store_path, block):
    """Waits until the idle store has written and evicted the page of `block`, and damages it."""
    require_condition(wait_until(lambda: find_map_pages(store_path, block), HEAL_TIMEOUT, 1),
                      f"no map page of {store_path} contains block={block}")
    time.sleep(CACHE_EVICTION_DELAY)
    with open(store_path, "r+b", buffering=0) as store:
        for offset in find_map_pages(store_path, block):
            byte = os.pread(store.fileno(), 1, offset + 8)[0]
            os.pwrite(store.fileno(), bytes([byte ^ 1]), offset + 8)


def try_overwrite(client, block):
    """Returns the error number of the write, or 0."""
    try:
        client.write_data(os.urandom(BLOCK_SIZE), block)
    except nbd.Error as error:
        return error.errnum
    return 0


@pytest.mark.parametrize("is_damaged", [False, True], ids=["control", "trigger"])
def test_overwrite_succeeds_on_full_servers(start_cluster, is_damaged):
    """The blocks of the head's damaged page are still allocated."""
    cluster = start_cluster(capacity="512M")
    cluster.run_command("volume", "create", "v", "--size", "20G")
    client = cluster.connect_client("v")
    require_condition(fill_volume(client, 2 * CAPACITY_BLOCKS) < 2 * CAPACITY_BLOCKS, "no ENOSPC")
    if is_damaged:
        flip_bit_in_map_page(cluster.get_store_path(cluster.get_chain("v")[0]), DAMAGED_BLOCK)
    else:
        time.sleep(CACHE_EVICTION_DELAY)
    require_condition(client.read_data(DAMAGED_BLOCK), "the block is unreadable")

    error_numbers = []
    wait_until(lambda: error_numbers.append(try_overwrite(client, DAMAGED_BLOCK))
               or error_numbers[-1] == 0, 30, interval=1)
    assert error_numbers == [0], (f"overwrites at intervals of 1 s: error_numbers={error_numbers}\n"
                                  f"{cluster.run_process('status').stdout}")


@pytest.mark.parametrize("fill_percent", [90, 96], ids=["control", "trigger"])
def test_damaged_map_page_is_repaired(start_cluster, fill_percent):
    """A repair may go beyond 95%, because it replaces the blocks that the page frees."""
    cluster = start_cluster(capacity="512M")
    cluster.run_command("volume", "create", "v", "--size", "20G")
    client = cluster.connect_client("v")
    fill_volume(client, CAPACITY_BLOCKS * fill_percent // 100)
    head = cluster.get_chain("v")[0]
    flip_bit_in_map_page(cluster.get_store_path(head), DAMAGED_BLOCK)
    client.write_data(os.urandom(BLOCK_SIZE), DAMAGED_BLOCK)  # The head loads the page.
    time.sleep(HEAL_TIMEOUT)
    description = cluster.run_process("status").stdout + cluster.explain_volume("v")
    cluster.stop(head)
    report = cluster.check_store(head)
    assert (report["lost_ranges"], report["damaged_pages"]) == (0, 0), f"{report}\n{description}"
