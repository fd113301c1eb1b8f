"""Checks of the operator's commands that the monitor recorded."""

import math
from typing import Any, Iterator, NamedTuple

from operator_client import STALE_EXIT_STATUS
from record import Event

LATENCY_LIMIT_SECONDS = 2.0
# After a fault of the config service ends, its replicas reconnect and elect a leader.
ELECTION_SECONDS = 5.0
# A replica listens some time after the command that starts it has returned.
LISTEN_SECONDS = 1.0


class Latency(NamedTuple):
    """The duration of a command, which is infinite if it lacked the required answer."""

    seconds: float
    start_time: float
    error: str


def measure_latency(command: Any, is_answered: bool) -> Latency:
    return Latency(command["end_time"] - command["start_time"] if is_answered else math.inf,
                   command["start_time"], command["error"].strip())


def list_faulty_nodes(command: Any, events: list[Event], recovery_seconds: float) -> set[str]:
    return {node for event in events
            if event.overlaps(command["start_time"] - recovery_seconds, command["end_time"])
            for node in event.details.get("nodes", [])}


def list_leader_latencies(commands: list[Any], events: list[Event]) -> list[Latency]:
    """Require a confirmed answer to each command outside faults of the config service."""
    return [measure_latency(command, command["exit_status"] == 0) for command in commands
            if not any(node.startswith(("config", "etcd"))
                       for node in list_faulty_nodes(command, events, ELECTION_SECONDS))]


def list_replica_latencies(reads: list[Any], events: list[Event],
                           replicas: set[str]) -> list[Latency]:
    """Require an answer, which may be stale, while the operator can reach one of `replicas`."""
    # The `rules` of an event filter only the links between nodes.
    outages = [event for event in events if "rules" not in event.details]
    return [measure_latency(read, read["exit_status"] in (0, STALE_EXIT_STATUS)) for read in reads
            if not replicas <= list_faulty_nodes(read, outages, LISTEN_SECONDS)]


def find_lost_tenants(creations: list[Any], tenant_lists: list[Any],
                      events: list[Event]) -> Iterator[str]:
    """Require each confirmed list to hold the tenants created since the last loss of the store."""
    losses = [event for event in events if event.name == "config store loss"]
    for tenant_list in (command for command in tenant_lists if command["exit_status"] == 0):
        loss_time = max((loss.end_time for loss in losses
                         if loss.start_time < tenant_list["end_time"]), default=0)
        expected = {creation["index"] for creation in creations
                    if creation["exit_status"] == 0 and loss_time < creation["start_time"]
                    and creation["end_time"] < tenant_list["start_time"]}
        if missing := sorted(expected.difference(tenant_list["indexes"])):
            yield f"the list at {tenant_list['start_time']:.3f} lacks the tenants {missing[:10]}"
