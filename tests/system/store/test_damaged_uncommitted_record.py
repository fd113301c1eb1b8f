"""Bit flips in acknowledged writes whose commit a crash kept from the disk."""
import mmap
import os
import signal
import time

import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition

WRITE_COUNT = 12
MAX_ATTEMPT_COUNT = 10


def flip_bit_in_block(store_path, block):
    with open(store_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        require_condition((offset := store.find(block)) >= 0, f"block not found in {store_path}")
        store[offset] ^= 1


def crash_after_writes(cluster, client, chain):
    """Overwrites the first blocks and kills the chain. Returns the acknowledged contents, or None
    if the first two members have logged a commit of one of them."""
    client.write_data(make_block("O") * WRITE_COUNT, 0)
    time.sleep(1)
    pids = [cluster.get_node(server)["pid"] for server in chain]
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(WRITE_COUNT)]
    # A member logs a commit within 300 ms, which serial writes can exceed under load.
    for cookie in [client.start_write(block, index) for index, block in enumerate(blocks[:-1])]:
        require_condition(client.wait_for_reply(cookie, IO_TIMEOUT), "a write has no reply")
    # Damage in the last log group counts as a torn write, so another group must follow.
    client.write_data(blocks[-1], WRITE_COUNT - 1)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)
    cluster.kill(*chain)
    counts = [cluster.check_store(server)["replicas"][-1]["uncommitted_blocks"] for server in chain]
    return blocks if min(counts[:2]) >= WRITE_COUNT - 3 else None


def create_crashed_volume(cluster):
    """Returns a client, the stopped chain and the contents of its acknowledged writes."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    client = cluster.connect_client("v")
    for _ in range(MAX_ATTEMPT_COUNT):
        chain = cluster.get_chain("v")
        if blocks := crash_after_writes(cluster, client, chain):
            break
        cluster.start(*chain)
        require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    require_condition(blocks, "every attempt logged the commits")
    return client, chain, blocks


@pytest.mark.parametrize("damaged_count", [1, 2], ids=["control", "trigger"])
def test_acknowledged_writes_survive_bit_flips_in_different_blocks(cluster, damaged_count):
    """The logs of the damaged members end early, so the chain must wait for the intact tail. Every
    block has two intact copies."""
    client, chain, blocks = create_crashed_volume(cluster)
    for index, server in enumerate(chain[:damaged_count]):
        flip_bit_in_block(cluster.get_store_path(server), blocks[3 + index])
    cluster.start(*chain[:2])
    client.read_data(0)  # The tail boots after this read has completed or timed out.
    cluster.start(chain[2])
    cluster.wait_for_health()

    contents = [client.read_data(index) for index in range(WRITE_COUNT)]
    reverted_blocks = [index for index, data in enumerate(contents) if data == make_block("O")]
    is_content_correct = contents == blocks
    assert is_content_correct, (f"reverted_blocks={reverted_blocks}\n"
                                f"{cluster.run_process('status').stdout}"
                                f"{cluster.run_process('volume', 'show', 'v').stdout}")


@pytest.mark.parametrize("is_damaged", [False, True], ids=["control", "trigger"])
def test_fsck_reports_damaged_uncommitted_block(cluster, is_damaged):
    _, chain, blocks = create_crashed_volume(cluster)
    if is_damaged:
        flip_bit_in_block(cluster.get_store_path(chain[0]), blocks[3])
    assert cluster.check_store(chain[0])["clean"] == (not is_damaged)
