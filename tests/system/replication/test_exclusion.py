"""The survivors of a large outage change their chains, and the config leader adopts the result."""

import re

from harness import HEAL_TIMEOUT, make_block, wait_until
from metadata_support import BLOCK_COUNT, read_characters, wait_for_stamps

# Each of five servers then holds more replicas than an exclusion needs.
VOLUME_COUNT = 3700
PAUSED_SERVERS = {"storage-1", "storage-2"}


def has_closed_exclusion(cluster):
    return re.search(r"exclusion epoch=\d+ is closed", cluster.read_logs(line_count=1_000_000))


def test_volumes_resume_under_an_exclusion_and_idle_ones_keep_their_members(start_cluster):
    cluster = start_cluster(server_count=5, capacity="1G", settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M", "--count", str(VOLUME_COUNT))
    assert cluster.wait_for_health()
    volumes_by_lost_count = {1: [], 2: []}
    for index in range(VOLUME_COUNT):
        lost_count = len(PAUSED_SERVERS & set(cluster.get_chain(f"v{index}")))
        volumes_by_lost_count.get(lost_count, []).append(f"v{index}")
        if all(len(volumes) >= 3 for volumes in volumes_by_lost_count.values()):
            break
    idle_volume = volumes_by_lost_count[2].pop()
    idle_chain = cluster.get_chain(idle_volume)
    clients = {volume: cluster.connect_client(volume)
               for volumes in volumes_by_lost_count.values() for volume in volumes[:2]}
    for client in clients.values():
        client.write_blocks("A", 0, BLOCK_COUNT)
    wait_for_stamps(cluster)

    cluster.pause(*PAUSED_SERVERS)
    cookies = [(client, client.start_write(make_block("B"), 0)) for client in clients.values()]
    assert all(client.wait_for_reply(cookie, HEAL_TIMEOUT) for client, cookie in cookies)
    assert wait_until(lambda: has_closed_exclusion(cluster), HEAL_TIMEOUT)
    assert wait_until(lambda: not any(PAUSED_SERVERS & set(cluster.get_chain(volume))
                                      for volume in clients), HEAL_TIMEOUT)
    assert cluster.get_chain(idle_volume) == idle_chain

    cluster.resume(*PAUSED_SERVERS)
    assert cluster.wait_for_health()
    for volume, client in clients.items():
        client.close_connection()
        assert read_characters(cluster, volume) == "B" + "A" * (BLOCK_COUNT - 1)
