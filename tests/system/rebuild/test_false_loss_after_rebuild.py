"""The first chain change after a rebuild reports no loss when it drops the tail.

A server is being replaced when etcd is lost. It returns and takes the place of its unfinished
replacement, which has the highest commit index, and reports that at the next election.
"""
import contextlib
import os
import threading
import time

import nbd
import pytest

from cluster import MIB
from harness import (BLOCK_SIZE, CONFIG_NODES, HEAL_TIMEOUT, IO_TIMEOUT, make_block,
                     require_condition, wait_until)
from metadata_support import rebuild_metadata_store, replace_metadata_store, require_server_count
from volume_support import get_data_loss

VOLUME_COUNT = 4
WRITE_INTERVAL = 0.02  # Seconds.


def make_counter_block(counter):
    return counter.to_bytes(8, "little") * (BLOCK_SIZE // 8)


class Guest(threading.Thread):
    """Writes a counter to block 0 until it is stopped or gets an error."""

    def __init__(self, client):
        super().__init__()
        self.client = client
        self.stop_event = threading.Event()
        self.acknowledged_counter = 0
        self.error = None

    def run(self):
        try:
            # A large write raises the credit, without which every commit is sent at once.
            self.client.write_data(make_block("B") * 256, 1)
            while not self.stop_event.wait(WRITE_INTERVAL):
                self.client.write_data(make_counter_block(self.acknowledged_counter + 1), 0)
                self.acknowledged_counter += 1
        except nbd.Error as error:
            self.error = error.string

    def stop_writes(self):
        self.stop_event.set()
        self.join()


@pytest.mark.parametrize("is_rebuilt", [True, False], ids=["rebuilt", "control"])
def test_rejoin_fails_no_write(start_cluster, is_rebuilt):
    cluster = start_cluster(server_count=4, capacity="256M", settings=[
        "recovery.rebalance=false", "recovery.replace_delay=1s", "recovery.server_bandwidth=512K"])
    cluster.run_command("volume", "create", "v", "--size", "32M", "--count", VOLUME_COUNT)
    chains = {f"v{index}": cluster.get_chain(f"v{index}") for index in range(VOLUME_COUNT)}
    returning_server = chains["v0"][-1]
    clients = {volume: cluster.connect_client(volume)
               for volume, chain in chains.items() if returning_server in chain}
    for client in clients.values():
        client.write_data(os.urandom(24 * MIB), 1)
    cluster.kill(returning_server)
    for client in clients.values():
        client.write_data(os.urandom(4 * MIB), 1)

    def count_replacements():
        return sum(len(set(cluster.get_chain(volume)) - set(chains[volume])) for volume in clients)

    require_condition(wait_until(lambda: count_replacements() == len(clients), HEAL_TIMEOUT),
                      "the replacements have not started")
    cluster.kill(*CONFIG_NODES)
    guests = {volume: Guest(client) for volume, client in clients.items()}
    with contextlib.ExitStack() as exit_stack:
        for guest in guests.values():
            guest.start()
            exit_stack.callback(guest.stop_writes)
        if is_rebuilt:
            replace_metadata_store(cluster, is_restored=False)
        cluster.start()
        require_server_count(cluster, 4)
        if is_rebuilt:
            rebuild_metadata_store(cluster)
        require_condition(wait_until(lambda: count_replacements() == 0, IO_TIMEOUT),
                          "the replacements have not left")
        leader = cluster.get_status()["config"]["leader"]
        cluster.kill(leader)
        cluster.start(leader)
        require_server_count(cluster, 4)
        time.sleep(3)

    for volume, guest in guests.items():
        data = cluster.connect_client(volume, "gateway-2").read_data(0)
        require_condition(data in [make_counter_block(guest.acknowledged_counter + increment)
                                   for increment in (0, 1)], f"{volume=} has really lost a write")
    errors = {volume: guest.error for volume, guest in guests.items() if guest.error}
    losses = {volume: loss for volume in guests if (loss := get_data_loss(cluster, volume))}
    assert not errors and not losses, f"{errors=} {losses=}"
