"""Promise 4: recovery never takes a server's free space below the 5% reserve.

A zone that is 85% full loses one server, and a second one stops while the new copies run. The
guests only overwrite, so every additional block is recovery's: first those of temporary members,
then those that the new copies have yet to receive.
"""
import time

import nbd

from harness import BLOCK_SIZE, require_condition, wait_until

MIB = 1 << 20
VOLUME_COUNT = 18
DATA_MIB = 4
REQUEST_BLOCK_COUNT = 16
# With this budget, a copy of DATA_MIB takes as long as one of 12 GiB with the default budget.
SETTINGS = ["recovery.server_bandwidth=64K", "max_poll_duration=0"]
WRITE_TIMEOUT = 3


def overwrite_volume(client, character):
    """Returns False if a write has no reply within WRITE_TIMEOUT."""
    data = character.encode() * (REQUEST_BLOCK_COUNT * BLOCK_SIZE)
    return all(client.wait_for_reply(client.start_write(data, block), WRITE_TIMEOUT)
               for block in range(0, DATA_MIB * MIB // BLOCK_SIZE, REQUEST_BLOCK_COUNT))


def get_usage(cluster):
    return {server["id"]: round(server["used_bytes"] / server["capacity_bytes"], 3)
            for server in cluster.run_json("server", "list") if server["state"] == "up"}


def test_overwrites_during_recovery_keep_the_reserve(start_cluster):
    cluster = start_cluster(server_count=4, capacity="66M", settings=SETTINGS)
    cluster.run_command("volume", "create", "v", "--size", "64M", "--count", VOLUME_COUNT)
    volumes = [f"v{index}" for index in range(VOLUME_COUNT)]
    clients = {volume: cluster.connect_client(volume) for volume in volumes}
    for volume in volumes:
        require_condition(overwrite_volume(clients[volume], "a"), f"cannot fill volume={volume}")
    require_condition(cluster.wait_for_health(), "not healthy after the fill")
    initial_usage = get_usage(cluster)
    require_condition(max(initial_usage.values()) <= 0.85, f"initial_usage={initial_usage}")
    initial_chains = {volume: set(cluster.get_chain(volume)) for volume in volumes}

    cluster.kill("storage-1")
    cluster.run_command("server", "remove", "storage-1")

    def list_copied_volumes():
        return [volume for volume in volumes
                if (set(cluster.get_chain(volume)) - initial_chains[volume]) - {"storage-2"}]

    require_condition(wait_until(list_copied_volumes, 20), "no new copy has started")
    time.sleep(1)
    copied_volumes = list_copied_volumes()
    cluster.kill("storage-2")
    # These have one copy after the second fault, and so get temporary members.
    for volume in volumes:
        if {"storage-1", "storage-2"} <= initial_chains[volume] and volume not in copied_volumes:
            overwrite_volume(clients[volume], "b")
    time.sleep(1)
    intermediate_usage = get_usage(cluster)
    errors = {}
    for volume in copied_volumes:
        overwrite_volume(clients[volume], "c")
    time.sleep(1)
    final_usage = get_usage(cluster)
    # These have a full copy on storage-3 and on storage-4.
    for volume in volumes:
        if {"storage-3", "storage-4"} <= initial_chains[volume]:
            client = clients[volume]
            try:
                client.wait_for_reply(client.start_write(b"d" * BLOCK_SIZE, 8192), WRITE_TIMEOUT)
            except nbd.Error as error:
                errors[volume] = error.errno
    summary = (f"initial_usage={initial_usage} intermediate_usage={intermediate_usage} "
               f"final_usage={final_usage} errors={errors}")
    print(summary)
    assert max(final_usage.values()) <= 0.951 and not errors, summary
