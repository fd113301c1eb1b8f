"""Checks of the operator's commands that the monitor recorded."""

import bisect
import itertools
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


def list_confirmed_latencies(reads: list[Any], events: list[Event]) -> list[Latency]:
    """Require a confirmed answer to each read within an event with `needs_confirmed_reads`."""
    periods = [event for event in events if event.details.get("needs_confirmed_reads")]
    return [measure_latency(read, read["exit_status"] == 0) for read in reads
            if any(period.start_time < read["start_time"] and read["end_time"] < period.end_time
                   for period in periods)]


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


def find_outdated_reads(writes: list[Any], reads: list[Any]) -> Iterator[Any]:
    """Yield the reads whose value was overwritten before they started.

    A write has taken effect by its acknowledgement, or by the end of the first unmarked read that
    returns its value. It is overwritten once a write that started after that has taken effect.
    """
    start_times = {write["value"]: write["start_time"] for write in writes}
    # A value that no write has is the initial one.
    effect_times = {read["value"]: -math.inf for read in reads if read["value"] not in start_times}
    for entry in sorted([*(write for write in writes if write["is_acknowledged"]),
                         *(read for read in reads if not read["is_marked_stale"])],
                        key=lambda entry: entry["end_time"]):
        effect_times.setdefault(entry["value"], entry["end_time"])
    latest_starts = list(itertools.accumulate(
        (start_times.get(value, -math.inf) for value in effect_times), max, initial=-math.inf))
    ordered_times = list(effect_times.values())
    for read in reads:
        latest_start = latest_starts[bisect.bisect_left(ordered_times, read["start_time"])]
        if effect_times.get(read["value"], math.inf) < latest_start:
            yield read
