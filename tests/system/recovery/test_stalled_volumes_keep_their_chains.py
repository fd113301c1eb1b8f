"""A volume that cannot make progress must not keep changing its chain.

Four of twelve servers stop in a zone that is 84% full, and their guests keep overwriting. Temporary
members fill the other servers to the 5% reserve, and the writes then wait.
"""
import time

from harness import BLOCK_SIZE, IO_TIMEOUT, require_condition

MIB = 1 << 20
SERVER_COUNT = 12
STOPPED_SERVER_COUNT = 4
VOLUME_COUNT = 24
DATA_MIB = 9  # 84% of the zone.
REQUEST_BLOCK_COUNT = 16
STALL_TIMEOUT = 5
MEASUREMENT_SECONDS = 30


def overwrite_volumes(clients, character):
    """Returns the (client, cookie) of each write that has had no reply for STALL_TIMEOUT."""
    data = character.encode() * (REQUEST_BLOCK_COUNT * BLOCK_SIZE)
    stalled_writes = {}
    for block in range(0, DATA_MIB * MIB // BLOCK_SIZE, REQUEST_BLOCK_COUNT):
        writes = {client: client.start_write(data, block)
                  for client in clients if client not in stalled_writes}
        deadline = time.monotonic() + STALL_TIMEOUT
        for client, cookie in writes.items():
            if not client.wait_for_reply(cookie, max(deadline - time.monotonic(), 0.2)):
                stalled_writes[client] = cookie
    return list(stalled_writes.items())


def get_change_count(cluster):
    return cluster.run_json("status")["config"]["completed_chain_changes"]


def get_replica_count(cluster):
    return sum(server["replica_count"] for server in cluster.run_json("server", "list"))


def test_stalled_volumes_keep_their_chains(start_cluster):
    cluster = start_cluster(server_count=SERVER_COUNT, capacity="64M",
                            settings=["max_poll_duration=0"])
    cluster.run_command("volume", "create", "v", "--size", "64M", "--count", VOLUME_COUNT)
    clients = [cluster.connect_client(f"v{index}") for index in range(VOLUME_COUNT)]
    require_condition(not overwrite_volumes(clients, "a"), "a write of the fill has stalled")
    require_condition(cluster.wait_for_health(), "not healthy after the fill")
    initial_replica_count = get_replica_count(cluster)

    # Two members of as many chains as STOPPED_SERVER_COUNT servers allow.
    stopped_servers = set()
    for index in range(VOLUME_COUNT):
        chain = set(cluster.get_chain(f"v{index}"))
        if not chain & stopped_servers and len(stopped_servers) < STOPPED_SERVER_COUNT:
            stopped_servers.update(sorted(chain)[:2])
    cluster.kill(*stopped_servers)
    stalled_writes = overwrite_volumes(clients, "b")
    require_condition(stalled_writes, "no write waits for space")

    initial_change_count = get_change_count(cluster)
    time.sleep(MEASUREMENT_SECONDS)
    change_count = get_change_count(cluster) - initial_change_count
    summary = (f"change_count={change_count} in {MEASUREMENT_SECONDS} s, "
               f"stalled_write_count={len(stalled_writes)}, "
               f"replica_count={initial_replica_count} -> {get_replica_count(cluster)}")
    print(summary)
    assert change_count <= 2 * len(stalled_writes), summary

    cluster.start(*stopped_servers)
    assert all(client.wait_for_reply(cookie, IO_TIMEOUT) for client, cookie in stalled_writes)
