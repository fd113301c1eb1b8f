"""Overwrites get space credit on full and nearly full servers."""
import contextlib
import os
import signal
import time

import nbd
import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, make_block, require_condition

WRITE_BLOCKS = 64
CONTENT = make_block("a") * WRITE_BLOCKS
CAPACITY_WRITES = 256
VOLUME_COUNT = 22


def fill_stores(start_cluster, write_count):
    """Writes CONTENT once to each of VOLUME_COUNT volumes whose head is not storage-3, and the rest
    of `write_count` to another. Returns the cluster, the former's clients and the latter's."""
    cluster = start_cluster(capacity="64M", settings=["max_poll_duration=0"])
    cluster.run_command("volume", "create", "v", "--size", "1G", "--count", 2 * VOLUME_COUNT)
    cluster.run_command("volume", "create", "filler", "--size", "1G")
    names = [f"v{index}" for index in range(2 * VOLUME_COUNT)
             if cluster.get_chain(f"v{index}")[0] != "storage-3"]
    clients = [cluster.connect_client(name) for name in names[:VOLUME_COUNT]]
    filler = cluster.connect_client("filler")
    for client in clients:
        client.write_data(CONTENT, 0)
    for index in range(write_count - len(clients)):
        filler.write_data(CONTENT, index * WRITE_BLOCKS)
    time.sleep(2)
    return cluster, clients, filler


def test_credit_for_overwrites_allocates_no_block(start_cluster):
    """A trim ends the ENOSPC while the volumes hold credit from the space for overwrites."""
    cluster, clients, filler = fill_stores(start_cluster, CAPACITY_WRITES)
    paused_pid = cluster.get_node("storage-3")["pid"]
    for client in clients:
        client.write_data(CONTENT[:16 * BLOCK_SIZE], 0)
    require_condition(filler.wait_for_reply(filler.handle.aio_trim(BLOCK_SIZE, 0), IO_TIMEOUT),
                      "the trim has no reply")
    time.sleep(0.02)
    for client in clients:
        client.write_data(make_block("b"), 0)
    os.kill(paused_pid, signal.SIGSTOP)  # The writes of new blocks are then concurrent.
    cookies = [client.start_write(CONTENT[:31 * BLOCK_SIZE], 1000) for client in clients]
    time.sleep(0.03)
    os.kill(paused_pid, signal.SIGCONT)
    for client, cookie in zip(clients, cookies):
        with contextlib.suppress(nbd.Error):  # ENOSPC
            assert client.wait_for_reply(cookie, IO_TIMEOUT)
    time.sleep(3)

    assert filler.wait_for_reply(filler.start_write(CONTENT, WRITE_BLOCKS), IO_TIMEOUT)


@pytest.mark.parametrize("block_count, interval", [(1, 0.1), (WRITE_BLOCKS, 0.001)],
                         ids=["light_load", "heavy_load"])
def test_no_volume_starves_beside_other_writers(start_cluster, block_count, interval):
    """The stores are 97% full. After one large write each, the volumes keep overwriting
    `block_count` blocks. One more volume overwrites WRITE_BLOCKS from 5 s on."""
    _, clients, filler = fill_stores(start_cluster, CAPACITY_WRITES * 97 // 100)
    start_time = time.monotonic()
    writes = {client: (client.start_write(CONTENT, 0), start_time) for client in clients}
    while (now := time.monotonic()) < start_time + 25:
        if filler not in writes and now > start_time + 5:
            writes[filler] = filler.start_write(CONTENT, 0), now
        for client, (cookie, write_time) in writes.items():
            client.handle.poll(0)
            if client.handle.aio_command_completed(cookie):
                content = CONTENT if client is filler else CONTENT[:block_count * BLOCK_SIZE]
                writes[client] = client.start_write(content, 0), now
            else:
                assert now - write_time < 15
        time.sleep(interval)


def test_stalled_volumes_block_no_overwrite_of_a_healthy_chain(start_cluster):
    """Three servers are full. The fourth hangs in a config outage, while its volumes write."""
    cluster = start_cluster(server_count=4, settings=["max_poll_duration=0"])
    cluster.run_command("volume", "create", "v", "--size", "1G", "--count", 48)
    cluster.run_command("recovery", "pause")
    names = [f"v{index}" for index in range(48)]
    stalled_names = [name for name in names if "storage-4" in cluster.get_chain(name)]
    stalled_clients = [cluster.connect_client(name) for name in stalled_names]
    healthy_client = cluster.connect_client(min(set(names) - set(stalled_names)))
    for client in stalled_clients:
        client.write_data(CONTENT, 0)
    with pytest.raises(nbd.Error):  # ENOSPC
        for index in range(2 * CAPACITY_WRITES):
            healthy_client.write_data(CONTENT, index * WRITE_BLOCKS)
    paused_pids = [cluster.get_node(node)["pid"]
                   for node in ("config-1", "config-2", "config-3", "storage-4")]
    cookies = {client: client.start_write(CONTENT, 0) for client in stalled_clients}

    def run_load(seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for client, cookie in cookies.items():
                client.handle.poll(0)
                if client.handle.aio_command_completed(cookie):
                    cookies[client] = client.start_write(CONTENT, 0)

    run_load(1)
    content = make_block("b") * WRITE_BLOCKS
    try:
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        run_load(3)
        assert healthy_client.wait_for_reply(healthy_client.start_write(content, 0), IO_TIMEOUT)
        assert healthy_client.read_data(0, WRITE_BLOCKS) == content
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
