"""Bulk writes of many volumes over a slow link."""
import select
import subprocess
import time

import pytest

from harness import wait_until
from packet_filter import list_hosts

VOLUME_COUNT = 24
QUEUE_DEPTH = 4
PAYLOAD = b"a" * (256 << 10)
LOAD_SECONDS = 40
LINK_BYTES_PER_SECOND = 12_500_000
# A link that serves the requests in order takes 2 s per hop for all that are outstanding.
MAX_LATENCY = 6 * VOLUME_COUNT * QUEUE_DEPTH * len(PAYLOAD) / LINK_BYTES_PER_SECOND


def limit_bandwidth(source_hosts, destination_hosts, bytes_per_second=LINK_BYTES_PER_SECOND):
    commands = ["qdisc add dev lo root handle 1: htb",
                f"class add dev lo parent 1: classid 1:1 htb rate {bytes_per_second}bps",
                "qdisc add dev lo parent 1:1 bfifo limit 256k",
                *(f"filter add dev lo parent 1: u32 match ip src {source} "
                  f"match ip dst {destination} flowid 1:1"
                  for source in source_hosts for destination in destination_hosts)]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def measure_longest_write(clients):
    start_times = {client: {} for client in clients}
    longest_seconds = 0
    deadline = time.monotonic() + LOAD_SECONDS
    while (now := time.monotonic()) < deadline:
        for client, requests in start_times.items():
            client.handle.poll(0)
            for cookie, start_time in list(requests.items()):
                longest_seconds = max(longest_seconds, now - start_time)
                if client.handle.aio_command_completed(cookie):
                    del requests[cookie]
            while len(requests) < QUEUE_DEPTH:
                requests[client.start_write(PAYLOAD, 0)] = now
        select.select([client.handle.aio_get_fd() for client in clients], [], [], 0.002)
    return longest_seconds


@pytest.mark.parametrize("source", ["storage", pytest.param("gateway-1", marks=pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="TCP's shares vary, so the wait is 5 to 11 s"))])
def test_no_write_starves(cluster, source):
    cluster.run_command("volume", "create", "v", "--size", "1M", "--count", VOLUME_COUNT)
    clients = [cluster.connect_client(f"v{index}") for index in range(VOLUME_COUNT)]
    limit_bandwidth(list_hosts(cluster, source), list_hosts(cluster, "storage"))
    longest_seconds = measure_longest_write(clients)
    print(f"longest_seconds={longest_seconds}")
    assert longest_seconds < MAX_LATENCY


@pytest.mark.open_bug
def test_servers_stay_in_their_chains_if_a_record_takes_seconds(cluster):
    """At 1 Mbit/s, each record occupies its connection for over 2 s, which counts as silence."""
    cluster.run_command("volume", "create", "v", "--size", "1M", "--count", VOLUME_COUNT)
    clients = [cluster.connect_client(f"v{index}") for index in range(VOLUME_COUNT)]
    servers = list_hosts(cluster, "storage")
    limit_bandwidth(servers, servers, 125_000)
    cluster.exit_stack.callback(subprocess.run, "tc qdisc del dev lo root".split(), check=True)
    for client in clients * QUEUE_DEPTH:
        client.start_write(PAYLOAD, 0)

    def has_short_chain():
        for client in clients:
            client.handle.poll(0)
        return any(len(cluster.get_chain(f"v{index}")) < 3 for index in range(VOLUME_COUNT))

    assert not wait_until(has_short_chain, 120)
