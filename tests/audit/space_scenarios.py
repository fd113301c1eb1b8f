"""Faults in a cluster that is short of space, and recovery traffic measured on the network."""

import concurrent.futures
import contextlib
import os
import re
import threading
import time
from typing import Any, Callable, Iterator

import nbd

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from local_cluster import run_nft
from nbd_connection import connect_uri
from operator_client import wait_until
from record import get_time
from scenarios import overlap_faults, restart_on_disk, wipe_nodes
from transient_faults import TRANSIENT_FAULTS, install_rules, match_packets, stop_nodes

MEBIBYTE = 1 << 20
# IPv4, and TCP with timestamps.
HEADER_BYTES = 52
# Above this share, guest writes alone could take a server below the reserve of recovery.
USED_LIMIT = 0.88


def fill_volume(run: AuditRun, volume: Any) -> bool:
    """Write the whole volume. Return False if that fails with ENOSPC."""
    gateway = run.cluster.nodes[run.cluster.list_nodes("gateway")[0]]
    handle = connect_uri(f"{gateway['nbd_uri']}/{volume['name']}")
    payload = os.urandom(MEBIBYTE)
    try:
        for offset in range(0, volume["size_bytes"], MEBIBYTE):
            handle.pwrite(payload, offset)
    except nbd.Error as error:
        if error.errno != "ENOSPC":
            raise
        return False
    finally:
        handle.shutdown()
    return True


@contextlib.contextmanager
def create_fillers(run: AuditRun, prefix: str = "filler") -> Iterator[Callable[[float], Any]]:
    """Yield a function that creates a volume sized as a share of one server's capacity."""
    cluster = run.cluster
    capacity_bytes = cluster.get_json("server", "list")[0]["capacity_bytes"]
    names: list[str] = []

    def create_filler(capacity_fraction: float) -> Any:
        names.append(f"{prefix}{len(names)}")
        cluster.run_command("volume", "create", names[-1],
                            "--size", int(capacity_bytes * capacity_fraction))
        return cluster.get_json("volume", "show", names[-1])

    yield create_filler
    for name in names:
        cluster.run_command("volume", "delete", name, "--force")
    wait_until(lambda: not cluster.get_json("status")["volumes"]["pending_deletions"],
               HEAL_TIMEOUT_SECONDS, "the deletion of the filler volumes")


def has_space(run: AuditRun, volume: Any) -> bool:
    members = [member["server"] for member in volume["chain"]]
    return all(server["used_bytes"] + volume["size_bytes"] <= USED_LIMIT * server["capacity_bytes"]
               for server in run.cluster.get_json("server", "list") if server["id"] in members)


def move_data_to_snapshot(run: AuditRun, volume: Any) -> None:
    run.cluster.run_command("snapshot", "create", f"{volume['name']}@full")
    handle = connect_uri(run.cluster.list_uris()[0].replace("{volume}", volume["name"]))
    handle.trim(volume["size_bytes"], 0)
    handle.shutdown()


def lose_servers_without_space(run: AuditRun, has_snapshots: bool = False) -> None:
    """Heal a nearly full zone, then lose more data than fits, so that recovery must stop."""
    def is_blocked() -> bool:
        status = run.cluster.get_json("status")
        recovery = status["recovery"]
        # Only the scrub still runs, which reserves no space and has a tenth of the budget.
        return bool(recovery["volumes_blocked_on_space"] and not status["space"]["reserved_bytes"]
                    and recovery["granted_bandwidth"] <= recovery["zone_bandwidth"] / 10)

    with create_fillers(run) as create_filler:
        while has_space(run, volume := create_filler(1 / 16)):
            if not fill_volume(run, volume):
                run.record_failure(f"ENOSPC on {volume} below {USED_LIMIT:.0%} of the capacity")
            if has_snapshots:
                move_data_to_snapshot(run, volume)
            # Two heartbeats, so that the next placement and `used_bytes` include this volume.
            time.sleep(0.5)
        run.wait_for_healing()
        overlap_faults(run)
        run.wait_for_healing()
        victims = run.choose_nodes(2, "storage")
        with stop_nodes(run, victims), run.record_event("low space", nodes=[]):
            wait_until(is_blocked, HEAL_TIMEOUT_SECONDS, "recovery to block on space")
            time.sleep(3)


def lose_servers_full_of_snapshots(run: AuditRun) -> None:
    lose_servers_without_space(run, has_snapshots=True)


def fail_full_servers(run: AuditRun) -> None:
    """Let tenants fill servers completely, and then fail a server."""
    with run.record_event("full servers", nodes=[], permitted_error="ENOSPC"):
        with create_fillers(run) as create_filler:
            # A volume of exactly the capacity fits once its neighbors have moved.
            volumes = [create_filler(33 / 32) for _ in range(3)]
            for volume in volumes:
                if fill_volume(run, volume):
                    run.record_failure(f"{volume} exceeds the free space and got no ENOSPC")
            time.sleep(2)
            with run.random.choice(TRANSIENT_FAULTS)(run, run.choose_nodes(1, "storage")):
                time.sleep(4)
            time.sleep(2)
        time.sleep(2)


def sample_counters(table: str, servers: list[str], stop_event: threading.Event) -> list[Any]:
    samples = []
    while not stop_event.wait(0.05):
        start_time = get_time()
        counters = re.findall(r"packets (\d+) bytes (\d+)", run_nft(f"list table {table}"))
        payloads = [int(size) - HEADER_BYTES * int(count) for count, size in counters]
        samples.append([start_time, get_time(), dict(zip(servers, payloads))])
    return samples


def measure_recovery_traffic(run: AuditRun) -> None:
    """Wipe two servers with the clients paused, and count the bytes between servers."""
    servers = run.cluster.list_nodes("storage")
    rules = [f"{match_packets(run, servers, [server])} counter" for server in servers]
    stop_event = threading.Event()
    with (run.pause_clients(), run.record_event("network sample") as details,
          install_rules(rules) as table, concurrent.futures.ThreadPoolExecutor() as executor):
        sampler = executor.submit(sample_counters, table, servers, stop_event)
        try:
            restart_on_disk(run, run.choose_nodes(2, "storage"), wipe_nodes)
            time.sleep(2)
            wait_until(run.cluster.is_healed, HEAL_TIMEOUT_SECONDS, "healing without clients")
        finally:
            stop_event.set()
        details["received_bytes"] = sampler.result()
