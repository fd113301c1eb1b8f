"""The files of a record directory, which the recorder, monitor and faults write.

volumes/NAME.jsonl  one Operation per line
events.jsonl        one Event per line
statuses.jsonl      `catena status` replies with their start and end times
tenant_*.jsonl      the same for `catena tenant create` and `catena tenant list`
counter_*.jsonl     writes and reads of a number in the config store, at every replica, if any
token*.jsonl        the lifetimes of tenants' tokens, and their API requests, if any
metrics.jsonl       counters of the storage servers with their start and end times
final.json          the cluster after the load: status, volumes and servers
fsck*.json          output of `catena fsck --json`, in any number of files
"""

import json
import time
from pathlib import Path
from typing import Any, Iterator, NamedTuple

SECTOR_BYTES = 512
BLOCK_SECTORS = 8
BLOCK_BYTES = SECTOR_BYTES * BLOCK_SECTORS
INVALID_VERSION = -1
WRITE_COMMANDS = ("write", "trim", "zero")
FENCING_COMMANDS = (*WRITE_COMMANDS, "attach")
SUCCESS = "ok"
# The gateway, or the client, closed the connection before the reply. Any other outcome is the name
# of an NBD error.
DISCONNECTED = "disconnected"
ABANDONED = "abandoned"

UNIX_TIME_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Return Unix time that is monotonic within this process."""
    return time.monotonic() + UNIX_TIME_OFFSET


class Operation(NamedTuple):
    """One NBD request, a connection attempt ("connect") or a `catena volume attach` ("attach").

    A write command has one entry in `versions`, which rises in the order in which writes must take
    effect. A successful read has one per sector, where 0 stands for zeroes. `connection` rises with
    each new connection, or for a guest process with each start and "attach".
    """

    command: str
    connection: int
    first_sector: int
    sector_count: int
    versions: list[int]
    start_time: float
    end_time: float
    outcome: str


class Event(NamedTuple):
    """A fault or a phase of the run. README.md lists the keys of `details`."""

    name: str
    start_time: float
    end_time: float
    details: dict[str, Any]

    def overlaps(self, start_time: float, end_time: float) -> bool:
        return self.start_time <= end_time and start_time <= self.end_time


def append_line(path: Path, value: Any) -> None:
    with path.open("a") as file:
        file.write(json.dumps(value) + "\n")


def read_lines(path: Path) -> Iterator[Any]:
    with path.open() as file:
        yield from map(json.loads, file)


def read_operations(path: Path) -> list[Operation]:
    return [Operation(*fields) for fields in read_lines(path)]


def read_events(directory: Path) -> list[Event]:
    return [Event(*fields) for fields in read_lines(directory / "events.jsonl")]
