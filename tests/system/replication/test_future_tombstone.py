"""A 0.1 s pause of a server at the end of its backfill loses no acknowledged write.

The paused tail is dropped from the chain, but its grant stays valid until the leader's next
scheduler tick. Its last batch has a merged tombstone whose version exceeds its commit index. That
version must not spread over the neighboring blocks, which were written in between.
"""
import mmap
import os
import signal
import time

import nbd
import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition, wait_until

# One backfill request yields 16 batches, here of one block each. The 17th needs another request.
MISSED_BLOCK_COUNT = 17
MARKER_BLOCK = 12  # The tail is paused when it has this block.
LOAD_BLOCK = 100
LOAD_DURATION = 4
TARGET_BLOCKS = range(1000, 1096, 2)
# A map page merges its tombstones when their count exceeds its data block count by 19.
EARLIER_TRIM_BLOCKS = range(999, 1127, 2)
LATER_TRIM_BLOCKS = range(2000, 2128, 2)
LARGE_WRITE_BLOCK = 3000
ATTEMPT_COUNT = 3  # The last batch must precede the next scheduler tick, whose period is 20 ms.
SCRUB_DURATION = 5
EXPECTED_BYTES = b"w" * len(TARGET_BLOCKS)


def start_trims(client, blocks):
    return [client.handle.aio_trim(BLOCK_SIZE, block * BLOCK_SIZE) for block in blocks]


def wait_for_replies(client, cookies):
    """Raises nbd.Error if a request failed."""
    for cookie in cookies:
        require_condition(client.wait_for_reply(cookie, IO_TIMEOUT), f"no reply to cookie={cookie}")


def read_first_bytes(client):
    """Returns the first byte of each of TARGET_BLOCKS, or "?" for a failed read."""
    return b"".join((client.read_data(block) or b"?")[:1] for block in TARGET_BLOCKS)


def has_block(store, block):
    return any(store[offset] == block[0] and store[offset:offset + BLOCK_SIZE] == block
               for offset in range(0, len(store), BLOCK_SIZE))


def wait_for_chain(cluster, volume, expected_chain):
    require_condition(wait_until(lambda: cluster.get_chain(volume) == expected_chain, 90, 0.05),
                      f"chain={cluster.get_chain(volume)}, expected_chain={expected_chain}")


def wait_under_load(client, predicate):
    def write_and_check():
        client.write_blocks("l", LOAD_BLOCK, 4)
        return predicate()

    require_condition(wait_until(write_and_check, 30, 0), "timeout=30 s expired under write load")


def run_attempt(cluster, attempt, later_trim_blocks, resume_delay):
    """Returns a new healthy volume and its client, which has written "w" to TARGET_BLOCKS."""
    volume, marker = f"v{attempt}", make_block(str(attempt))
    cluster.run_command("volume", "create", volume, "--size", "16M")
    chain = cluster.get_chain(volume)
    tail = chain[-1]
    client = cluster.connect_client(volume)
    client.write_data(make_block("o"), 0)

    # The tail restarts and misses writes. The recovery settings only make its backfill observable.
    cluster.run_command("recovery", "pause")
    cluster.run_command("recovery", "set", "recovery.server_bandwidth", "256K")
    cluster.stop(tail)
    client.write_data(b"".join(marker if block == MARKER_BLOCK else make_block("f")
                               for block in range(MISSED_BLOCK_COUNT)), 0)
    cluster.start(tail)
    wait_for_chain(cluster, volume, chain)
    wait_for_replies(client, start_trims(client, EARLIER_TRIM_BLOCKS))
    tail_pid = cluster.get_node(tail)["pid"]
    # Under write load, a paused member is dropped after about 70 ms.
    load_end_time = time.monotonic() + LOAD_DURATION
    wait_under_load(client, lambda: time.monotonic() >= load_end_time)
    with open(cluster.get_store_path(tail), "rb") as store_file, \
            mmap.mmap(store_file.fileno(), 0, prot=mmap.PROT_READ) as store:
        require_condition(not has_block(store, marker), f"tail={tail} has block={MARKER_BLOCK}")
        cluster.run_command("recovery", "resume")
        wait_under_load(client, lambda: has_block(store, marker))
        buffer = nbd.Buffer.from_bytearray(bytearray(make_block("w")))
        os.kill(tail_pid, signal.SIGSTOP)
        try:
            client.write_data(make_block("l"), LOAD_BLOCK)  # Completes when the tail is dropped.
            cookies = [client.handle.aio_pwrite(buffer, block * BLOCK_SIZE)
                       for block in TARGET_BLOCKS]
            wait_for_replies(client, cookies + start_trims(client, later_trim_blocks))
            client.write_data(make_block("l") * 64, LARGE_WRITE_BLOCK)  # Makes the head commit.
            time.sleep(resume_delay)
        finally:
            os.kill(tail_pid, signal.SIGCONT)

    time.sleep(1)
    cluster.run_command("recovery", "reset", "recovery.server_bandwidth")
    wait_for_chain(cluster, volume, chain)
    require_condition(cluster.wait_for_health(), f"volume={volume} did not heal")
    return volume, client


@pytest.mark.parametrize("later_trim_blocks, resume_delay",
                         [((), 0), (LATER_TRIM_BLOCKS, 0.1), (LATER_TRIM_BLOCKS, 0)],
                         ids=["control_no_later_trim", "control_grant_cancelled", "brief_pause"])
def test_writes_survive_pause_at_end_of_backfill(start_cluster, later_trim_blocks, resume_delay):
    cluster = start_cluster(capacity="8M", settings=["max_poll_duration=0"])
    for attempt in range(ATTEMPT_COUNT):
        volume, client = run_attempt(cluster, attempt, later_trim_blocks, resume_delay)
        assert read_first_bytes(client) == EXPECTED_BYTES, f"TARGET_BLOCKS of volume={volume}"
        client.close_connection()


@pytest.mark.parametrize("scrub_interval", ["0", "1s"], ids=["control_no_scrub", "scrub"])
def test_head_and_middle_keep_writes(start_cluster, scrub_interval):
    cluster = start_cluster(capacity="8M", settings=["max_poll_duration=0"])
    for attempt in range(ATTEMPT_COUNT):
        volume, client = run_attempt(cluster, attempt, LATER_TRIM_BLOCKS, 0)
        cluster.run_command("recovery", "set", "recovery.scrub_interval", scrub_interval)
        time.sleep(SCRUB_DURATION)
        cluster.run_command("recovery", "reset", "recovery.scrub_interval")
        tail = cluster.get_chain(volume)[-1]
        cluster.stop(tail)
        assert read_first_bytes(client) == EXPECTED_BYTES, f"TARGET_BLOCKS without tail={tail}"
        cluster.start(tail)
        require_condition(cluster.wait_for_health(), f"volume={volume} did not heal")
        client.close_connection()
