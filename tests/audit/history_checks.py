"""Checks of what the clients of one volume sent and received."""

import collections
import dataclasses
import math
from typing import Any, Iterator

import linearizability
from record import (ABANDONED, BLOCK_SECTORS, DISCONNECTED, FENCING_COMMANDS, SUCCESS,
                    WRITE_COMMANDS, Event, Operation)

# The default failure timeout. A request that waits for a failure detection takes longer.
UNTOUCHED_LATENCY_LIMIT_SECONDS = 1.0
# A gateway listens some time after the command that starts it has returned.
RESTART_SECONDS = 10.0
# The status reports a stall after 2 s and a silent gateway after 5 s, each within a second.
STALL_REPORT_SECONDS = 3.0
SILENT_GATEWAY_REPORT_SECONDS = 6.0
# A client reconnects, or TCP retransmits, this long after the cluster works again.
STALL_END_SECONDS = 1.0


@dataclasses.dataclass
class VolumeResult:
    outcome_counts: collections.Counter[str]
    longest_seconds: float
    wrong_reads: list[str]
    unexpected_errors: list[str]
    forbidden_replies: list[str]
    untouched_stalls: list[str]
    long_requests: list[Operation]
    # Latencies of small writes during the events with `untouched_volumes`, by event name.
    untouched_latencies: dict[str, list[float]]
    # None if the history does not end with a read of every sector.
    allocated_blocks: int | None


def select_events(events: list[Event], key: str, volume: str) -> list[Event]:
    return [event for event in events if volume in event.details.get(key, [])]


def permits_error(event: Event, operation: Operation, has_trims: bool) -> bool:
    if operation.outcome == DISCONNECTED:
        # A gateway that has restarted needs the config service to open a volume.
        roles = ("gateway", "config", "etcd") if operation.command == "connect" else ("gateway",)
        return (any(node.startswith(roles) for node in event.details.get("nodes", []))
                and event.overlaps(operation.start_time - RESTART_SECONDS, operation.end_time))
    commands = {"EPERM": WRITE_COMMANDS, "ENOSPC": ["write"] if has_trims else []}
    return (event.details.get("permitted_error") == operation.outcome
            and operation.command in commands[operation.outcome]
            and event.overlaps(operation.start_time, operation.end_time))


def find_unexpected_errors(history: list[Operation], events: list[Event]) -> Iterator[str]:
    has_trims = any(operation.command == "trim" for operation in history)
    for operation in history:
        if operation.outcome not in (SUCCESS, ABANDONED) and not any(
                permits_error(event, operation, has_trims) for event in events):
            yield str(operation)


def remove_fenced_writes(history: list[Operation]) -> list[Operation]:
    """Omit the writes that got EPERM after a later connection had begun to take the volume."""
    takeover_times: dict[int, float] = {}
    for operation in history:
        if operation.command in FENCING_COMMANDS:
            takeover_times[operation.connection] = min(
                operation.start_time, takeover_times.get(operation.connection, math.inf))
    return [operation for operation in history if not (
        operation.outcome == "EPERM" and operation.command in WRITE_COMMANDS
        and any(connection > operation.connection and start_time < operation.end_time
                for connection, start_time in takeover_times.items()))]


def find_forbidden_replies(history: list[Operation], events: list[Event]) -> Iterator[str]:
    for event in events:
        for operation in history:
            if (event.start_time < operation.start_time and operation.end_time < event.end_time
                    and operation.outcome == SUCCESS and operation.command != "connect"):
                yield f"answered during {event.name!r}: {operation._replace(versions=[])}"


def measure_untouched(history: list[Operation],
                      events: list[Event]) -> tuple[list[str], dict[str, list[float]]]:
    stalls, latencies = [], collections.defaultdict(list)
    for event in events:
        for operation in history:
            is_backlog = (event.details.get("includes_backlog")
                          and operation.start_time < event.start_time < operation.end_time)
            if not (is_backlog or event.start_time <= operation.start_time <= event.end_time):
                continue
            # What follows the event may be a fault that does touch this volume.
            seconds = min(operation.end_time, event.end_time) - operation.start_time
            is_refused = operation.command == "connect" and operation.outcome != SUCCESS
            if event.name != "baseline" and (seconds > UNTOUCHED_LATENCY_LIMIT_SECONDS
                                             or is_refused):
                stalls.append(f"{operation.command} at {operation.start_time:.3f} during "
                              f"{event.name!r}: {operation.outcome} after {seconds:.2f} s")
            if operation.command == "write" and operation.sector_count <= BLOCK_SECTORS:
                latencies[event.name].append(seconds)
    return stalls, latencies


def get_report_time(request: Operation, events: list[Event]) -> float:
    """Return the time from which the status must show that `request` waits."""
    may_lack_report = any(
        node.startswith(("gateway", "config", "etcd")) for event in events
        if event.overlaps(request.start_time, request.end_time)
        for node in event.details.get("nodes", []))
    return request.start_time + (SILENT_GATEWAY_REPORT_SECONDS if may_lack_report
                                 else STALL_REPORT_SECONDS)


def find_hidden_stalls(requests: list[Operation], statuses: list[Any],
                       events: list[Event]) -> Iterator[str]:
    """Yield each status with the level "ok" during which one of `requests` was overdue."""
    deadlines = [(request, get_report_time(request, events)) for request in requests if not any(
        event.name == "paused clients" and event.overlaps(request.start_time, request.end_time)
        for event in events)]
    for sample in statuses:
        if (sample["status"] or {}).get("summary", {}).get("level") == "ok":
            yield from [f"the status at {sample['start_time']:.3f} is ok despite {request}"
                        for request, report_time in deadlines
                        if report_time < sample["start_time"]
                        and sample["end_time"] + STALL_END_SECONDS < request.end_time][:1]


def count_allocated_blocks(history: list[Operation]) -> int | None:
    """Count the blocks with data in the reads that follow the last write."""
    writes = [operation for operation in history if operation.command in WRITE_COMMANDS]
    last_write_time = max((write.end_time for write in writes), default=math.inf)
    final_versions: dict[int, int] = {}
    for read in history:
        if read.command == "read" and read.start_time > last_write_time:
            final_versions.update(enumerate(read.versions, read.first_sector))
    if not writes or len(final_versions) < max(
            write.first_sector + write.sector_count for write in writes):
        return None
    return len({sector // BLOCK_SECTORS for sector, version in final_versions.items() if version})


def check_volume(name: str, history: list[Operation], events: list[Event]) -> VolumeResult:
    stalls, latencies = measure_untouched(history, select_events(events, "untouched_volumes", name))
    is_contested = select_events(events, "contested_volumes", name)
    return VolumeResult(
        outcome_counts=collections.Counter(
            f"{operation.command} {operation.outcome}" for operation in history),
        longest_seconds=max(operation.end_time - operation.start_time for operation in history),
        wrong_reads=list(linearizability.find_violations(history)),
        unexpected_errors=list(find_unexpected_errors(
            remove_fenced_writes(history) if is_contested else history, events)),
        forbidden_replies=list(
            find_forbidden_replies(history, select_events(events, "stalled_volumes", name))),
        untouched_stalls=stalls,
        long_requests=[operation._replace(versions=[]) for operation in history
                       if operation.command not in ("connect", "attach")
                       and operation.end_time - operation.start_time > STALL_REPORT_SECONDS],
        untouched_latencies=latencies,
        allocated_blocks=count_allocated_blocks(history))
