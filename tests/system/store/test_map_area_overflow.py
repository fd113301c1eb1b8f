"""No writes and trims exhaust a metadata area. A store that they failed under 0.2.0 opens."""
import os
import random
import time

import nbd
import pytest

from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition, wait_until

CAPACITY_BLOCKS = 1024 * 256  # 1 GiB.
STRIPE_BLOCKS = 204  # A sequential write fills one map page with this many entries.
KEPT_BLOCKS_PER_STRIPE = 26
STRIPES_PER_BATCH = 32
QUEUE_DEPTH = 128
FILL_PERCENT = 92


def run_requests(client, starters):
    """Runs the requests with QUEUE_DEPTH in flight. Returns False after IO_TIMEOUT without
    reply."""
    cookies = []
    for start_request in starters:
        cookies.append(start_request())
        if len(cookies) >= QUEUE_DEPTH and not client.wait_for_reply(cookies.pop(0), IO_TIMEOUT):
            return False
    return all(client.wait_for_reply(cookie, IO_TIMEOUT) for cookie in cookies)


def list_trim_ranges(single_trim_count):
    """Returns the (first_block, block_count) of the trims of one stripe, which keep 26 blocks.

    The blocks 0, 2, ..., 50 are kept. The rest is trimmed with `single_trim_count` requests of one
    block and one large request.
    """
    tail_block = 2 * KEPT_BLOCKS_PER_STRIPE - 1
    ranges = [(block, 1) for block in range(1, tail_block, 2)]
    ranges += [(tail_block + index, 1) for index in range(single_trim_count)]
    return ranges + [(tail_block + single_trim_count,
                      STRIPE_BLOCKS - tail_block - single_trim_count)]


def find_store_failures(cluster):
    return [line for path in sorted(cluster.directory.rglob("storage-*.log"))
            for line in path.read_text().splitlines() if "block map area" in line
            or "its slot" in line]


@pytest.mark.parametrize("single_trim_count", [0, 17], ids=["control", "trigger"])
def test_writes_and_trims_do_not_fail_stores(start_cluster, single_trim_count):
    """With single_trim_count=17 each map page keeps 69 entries for 26 blocks unless it is joined
    or compacted. The map area has one page per 32 blocks. All cases leave the same data."""
    cluster = start_cluster(capacity="1G")
    cluster.run_command("volume", "create", "bystander", "--size", "16M")
    cluster.run_command("volume", "create", "v", "--size", "20G")
    expected_content = os.urandom(16 * BLOCK_SIZE)
    bystander = cluster.connect_client("bystander")
    bystander.write_data(expected_content, 0)

    client = cluster.connect_client("v")
    handle = client.handle
    stripe = nbd.Buffer.from_bytearray(bytearray(os.urandom(STRIPE_BLOCKS * BLOCK_SIZE)))
    trim_ranges = list_trim_ranges(single_trim_count)
    stripe_count = CAPACITY_BLOCKS * FILL_PERCENT // 100 // KEPT_BLOCKS_PER_STRIPE
    is_stalled = False
    for first_stripe in range(0, stripe_count, STRIPES_PER_BATCH):
        # The trims follow one batch behind, so that they never change the last map page.
        for index in range(first_stripe, first_stripe + STRIPES_PER_BATCH):
            is_stalled = is_stalled or not run_requests(
                client, [lambda: handle.aio_pwrite(stripe, index * STRIPE_BLOCKS * BLOCK_SIZE)])
        is_stalled = is_stalled or not run_requests(client, (
            lambda: handle.aio_trim(count * BLOCK_SIZE,
                                    (index * STRIPE_BLOCKS + block) * BLOCK_SIZE)
            for index in range(max(0, first_stripe - 1), first_stripe + STRIPES_PER_BATCH - 1)
            for block, count in trim_ranges))
        if is_stalled:
            break
    used_percent = first_stripe * KEPT_BLOCKS_PER_STRIPE * 100 // CAPACITY_BLOCKS
    print(f"is_stalled={is_stalled} used_percent={used_percent}")

    if is_stalled:  # A restart is the documented remedy for a failed store.
        servers = ["storage-1", "storage-2", "storage-3"]
        cluster.run_process("volume", "delete", "v", "--force")
        for _ in range(3):
            cluster.kill(*servers)
            cluster.run_process("dev", "start", "--dir", cluster.directory, *servers)
            time.sleep(3)
    is_content_correct = bystander.read_data(0, 16) == expected_content
    failures = "\n".join(find_store_failures(cluster))
    assert is_content_correct, (f"volume bystander is unreadable after 3 restarts:\n{failures}\n"
                                f"{cluster.run_process('status').stdout}")
    assert not is_stalled, f"I/O stalled at used_percent={used_percent}:\n{failures}"


@pytest.mark.parametrize("is_partial", [False, True], ids=["control", "trigger"])
def test_tombstones_of_partial_replica_do_not_fail_store(start_cluster, is_partial):
    """A replica that catches up must leave enough of the map area for the data of the others."""
    cluster = start_cluster(capacity="256M", settings=["failure_timeout=3s"])
    cluster.run_command("volume", "create", "trimmed", "--size", "20G")
    cluster.run_command("volume", "create", "written", "--size", "1G")
    trimmed, written = cluster.connect_client("trimmed"), cluster.connect_client("written")
    cluster.run_command("recovery", "set", "recovery.server_bandwidth", "64K")
    if is_partial:
        cluster.kill("storage-3")
    trimmed.write_data(os.urandom(24 << 20), 0)
    if is_partial:
        cluster.start("storage-3")
    require_condition(wait_until(lambda: len(cluster.get_chain("trimmed")) == 3, IO_TIMEOUT),
                      "storage-3 did not rejoin")

    run_requests(trimmed, (lambda: trimmed.handle.aio_trim(BLOCK_SIZE, block * BLOCK_SIZE)
                           for block in range(10_000, 890_000, 2)))
    written.handle.trim(1 << 30, 0)
    data = nbd.Buffer.from_bytearray(bytearray(os.urandom(BLOCK_SIZE)))
    run_requests(written, (lambda: written.handle.aio_pwrite(data, block * BLOCK_SIZE)
                           for block in random.sample(range(262_144), 50_000)))
    cluster.run_command("recovery", "set", "recovery.server_bandwidth", "100M")
    cluster.kill("storage-3")
    cluster.run_process("dev", "start", "--dir", cluster.directory, "storage-3")
    assert find_store_failures(cluster) == []
    assert cluster.wait_for_health(), cluster.run_process("status").stdout
    assert find_store_failures(cluster) == []


@pytest.mark.parametrize("trims_per_volume", [16, 256], ids=["control", "trigger"])
def test_uncommitted_trims_do_not_fail_stores(start_cluster, trims_per_volume):
    """Trims need no space credit, but those of stalled chains must fit into a checkpoint."""
    volume_count = 480
    cluster = start_cluster(capacity="64M")
    cluster.run_command("volume", "create", "v", "--size", "1G", "--count", volume_count)
    require_condition(cluster.wait_for_health(), "the cluster is not healthy")
    clients = [cluster.connect_client(f"v{index}") for index in range(volume_count)]
    cluster.exit_stack.callback(cluster.kill)  # Otherwise each stalled client takes 1 s to close.
    for client in clients:
        client.write_blocks("A", 0, 1)

    # The chains stall until the config service returns and drops storage-3.
    config_nodes = ["config-1", "config-2", "config-3"]
    cluster.kill(*config_nodes)
    cluster.kill("storage-3")
    for client in clients:
        for block in range(1, trims_per_volume + 1):
            client.handle.aio_trim(BLOCK_SIZE, block * BLOCK_SIZE)
        client.poll_until(lambda: not client.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE,
                          1)
    time.sleep(3)
    cluster.start(*config_nodes, "storage-3")
    time.sleep(5)
    if failures := find_store_failures(cluster):
        cluster.kill("storage-1", "storage-2")
        cluster.run_process("dev", "start", "--dir", cluster.directory, "storage-1", "storage-2")
        time.sleep(5)
    assert failures == [], (f"after a restart: {find_store_failures(cluster)}\n"
                            f"{cluster.run_process('status').stdout}")
    assert cluster.wait_for_health(), cluster.run_process("status").stdout
    for index in range(volume_count):
        assert cluster.connect_client(f"v{index}").read_data(0) == make_block("A")


def start_failed_stores(cluster, fixture_name):
    cluster.start_from_fixture(fixture_name)
    assert cluster.wait_for_health(), cluster.run_process("status").stdout
    assert find_store_failures(cluster) == []


def test_store_that_failed_with_a_full_map_area_opens(empty_cluster):
    start_failed_stores(empty_cluster, "full-map-area")
    client = empty_cluster.connect_client("v")
    for index in range(9248):  # The stripes that were acknowledged before the failure.
        assert client.read_data(index * STRIPE_BLOCKS) == make_block("S")
    client.write_blocks("A", 1, 1)
    assert empty_cluster.connect_client("bystander").read_data(0, 16) == make_block("B") * 16


def test_store_that_failed_with_tombstones_of_a_partial_replica_opens(empty_cluster):
    start_failed_stores(empty_cluster, "tombstones-in-map-area")
    empty_cluster.kill("storage-3")
    empty_cluster.start("storage-3")
    assert empty_cluster.wait_for_health(), empty_cluster.run_process("status").stdout
    assert find_store_failures(empty_cluster) == []


def test_store_that_failed_with_uncommitted_trims_opens(empty_cluster):
    start_failed_stores(empty_cluster, "uncommitted-trims")
    for index in range(480):
        assert empty_cluster.connect_client(f"v{index}").read_data(0) == make_block("A")
