"""A volume whose trims have used its share of the map still catches up and survives damage."""
import errno
import os
import time

import nbd
import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition

BATCH_SIZE = 128
MAX_TRIM_COUNT = 200_000
RECOVERY_TIMEOUT = 45
MARKED_BLOCK = b"MARK" * (BLOCK_SIZE // 4)


def trim_blocks(client, trim_count):
    """Trims every second block. Returns False at the first ENOSPC."""
    for first_index in range(0, trim_count, BATCH_SIZE):
        cookies = [client.handle.aio_trim(BLOCK_SIZE, (100 + 2 * index) * BLOCK_SIZE)
                   for index in range(first_index, first_index + BATCH_SIZE)]
        is_refused = False
        for cookie in cookies:
            try:
                require_condition(client.wait_for_reply(cookie, IO_TIMEOUT), "a trim has no reply")
            except nbd.Error as error:
                require_condition(error.errnum == errno.ENOSPC, f"unexpected error={error}")
                is_refused = True
        if is_refused:
            return False
    return True


def try_write(client, character, timeout):
    return client.wait_for_reply(client.start_write(make_block(character), 1), timeout)


def damage_marked_block(store_path):
    with open(store_path, "r+b", buffering=0) as store:
        offset = store.read().rfind(MARKED_BLOCK)
        require_condition(offset > 0, f"{store_path} does not contain the block")
        os.pwrite(store.fileno(), b"flip", offset + 64)


# The share of a volume is about 18,000 trims on a server of 8 MiB, and 100,000 on one of 80 MiB.
@pytest.fixture(params=[("8M", 16_000), ("80M", 80_000), ("8M", MAX_TRIM_COUNT)],
                ids=["control", "large_control", "trigger"])
def trimmed_volume(request, start_cluster):
    capacity, trim_count = request.param
    cluster = start_cluster(capacity=capacity)
    cluster.run_command("volume", "create", "v", "--size", "100G")
    client = cluster.connect_client("v")
    client.write_data(MARKED_BLOCK, 0)
    cluster.run_command("snapshot", "create", "v@s")
    is_accepted = trim_blocks(client, trim_count)
    require_condition(is_accepted == (trim_count != MAX_TRIM_COUNT),
                      f"trims ended with is_accepted={is_accepted}")
    require_condition(cluster.wait_for_health(), "not healthy after the trims")
    return cluster, client


def describe_cluster(cluster):
    return cluster.run_process("status").stdout + cluster.explain_volume("v")


def test_one_restart(trimmed_volume):
    cluster, client = trimmed_volume
    cluster.kill("storage-3")
    client.write_blocks("A", 1, 1)
    cluster.start("storage-3")
    assert cluster.wait_for_health(RECOVERY_TIMEOUT), describe_cluster(cluster)


def test_lost_block(trimmed_volume):
    cluster, client = trimmed_volume
    time.sleep(1)
    for server in cluster.get_chain("v"):
        damage_marked_block(cluster.get_store_path(server))
    require_condition(client.read_data(0) is None, "the damaged block is readable")
    is_written = try_write(client, "A", IO_TIMEOUT)
    deletion = cluster.run_process("snapshot", "delete", "v@s")
    assert is_written and deletion.returncode == 0, (
        f"is_written={is_written} {deletion.stderr}{describe_cluster(cluster)}")
