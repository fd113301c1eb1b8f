"""Check the history of one volume as one atomic register per sector.

The recorder never overlaps two writes to a sector on one connection, and docs/nbd.md promises that
the writes of an abandoned or fenced connection never follow those of the next one. The writes to a
sector therefore take effect in the order of their versions. The check sweeps the history in time
order and gives each read the lowest version that explains it, which constrains later reads least.
"""

import bisect
import collections
import math
from typing import Iterator

from record import (ABANDONED, DISCONNECTED, FENCING_COMMANDS, INVALID_VERSION, SUCCESS,
                    WRITE_COMMANDS, Operation)

# At equal times, starts sort first, which treats the operations as concurrent.
START_WRITE, START_READ, END_READ, SETTLE_WRITE = range(4)


def get_sectors(operation: Operation) -> range:
    return range(operation.first_sector, operation.first_sector + operation.sector_count)


def compute_fence_times(history: list[Operation]) -> dict[int, float]:
    """Return for each writing connection the first acknowledgement of a later one."""
    first_acknowledgements: dict[int, float] = collections.defaultdict(lambda: math.inf)
    for write in (operation for operation in history if operation.command in FENCING_COMMANDS):
        end_time = write.end_time if write.outcome == SUCCESS else math.inf
        first_acknowledgements[write.connection] = min(first_acknowledgements[write.connection],
                                                       end_time)
    fence_times, fence_time = {}, math.inf
    for connection in sorted(first_acknowledgements, reverse=True):
        fence_times[connection] = fence_time
        fence_time = min(fence_time, first_acknowledgements[connection])
    return fence_times


class SectorRegisters:
    def __init__(self, sector_count: int) -> None:
        self.writes: dict[int, Operation] = {}
        # The lowest version that a read which starts now may return.
        self.minimum_versions = [0] * sector_count
        self.zero_versions = [[0] for _ in range(sector_count)]
        # Settle time and version of the unacknowledged writes that no read has decided yet.
        self.undecided_writes: dict[int, list[tuple[float, int]]] = collections.defaultdict(list)
        self.discarded_writes: set[tuple[int, int]] = set()

    def start_write(self, write: Operation) -> None:
        self.writes[write.versions[0]] = write
        if write.command != "write":
            for sector in get_sectors(write):
                self.zero_versions[sector].append(write.versions[0])

    def settle_write(self, write: Operation, settle_time: float) -> None:
        version = write.versions[0]
        for sector in get_sectors(write):
            if write.outcome != SUCCESS:
                self.undecided_writes[sector].append((settle_time, version))
            elif version > self.minimum_versions[sector]:
                self.minimum_versions[sector] = version

    def list_candidates(self, sector: int, value: int, minimum_version: int) -> list[int]:
        """Return the versions of the started writes that can explain reading `value`."""
        if value == 0:
            zero_versions = self.zero_versions[sector]
            versions = zero_versions[bisect.bisect_left(zero_versions, minimum_version):]
        else:
            write = self.writes.get(value)
            is_written = write and write.command == "write" and sector in get_sectors(write)
            versions = [value] if is_written and value >= minimum_version else []
        return [version for version in versions if (sector, version) not in self.discarded_writes]

    def decide_writes(self, sector: int, read: Operation, highest_version: int) -> None:
        """Discard the newer writes that had settled before `read` and that it did not return."""
        undecided = self.undecided_writes.pop(sector)
        for settle_time, version in undecided:
            if settle_time >= read.start_time:
                self.undecided_writes[sector].append((settle_time, version))
            elif version > highest_version:
                self.discarded_writes.add((sector, version))

    def describe_violation(self, sector: int, value: int, minimum_version: int) -> str:
        if value == INVALID_VERSION:
            return "corrupt data"
        if (sector, value) in self.discarded_writes:
            return f"late write: version={value} appeared after its connection was replaced"
        if value >= minimum_version and value != 0:
            return f"version={value} was not written to this sector"
        return (f"stale version={value}, expected at least version={minimum_version}: "
                f"{self.writes.get(minimum_version)}")

    def end_read(self, read: Operation, minimum_versions: list[int]) -> Iterator[str]:
        for sector, value, minimum in zip(get_sectors(read), read.versions, minimum_versions):
            if value == minimum != 0 and sector not in self.undecided_writes \
                    and self.writes[value].command == "write":
                continue
            candidates = self.list_candidates(sector, value, minimum)
            if not candidates:
                yield (f"read of sector={sector} on connection={read.connection} from "
                       f"{read.start_time:.4f} to {read.end_time:.4f}: "
                       + self.describe_violation(sector, value, minimum))
                continue
            self.minimum_versions[sector] = max(self.minimum_versions[sector], candidates[0])
            if sector in self.undecided_writes:
                self.decide_writes(sector, read, candidates[-1])


def find_violations(history: list[Operation]) -> Iterator[str]:
    """Yield a message for each fenced write that succeeded, and each unexplained sector read."""
    writes = [operation for operation in history if operation.command in WRITE_COMMANDS]
    reads = [operation for operation in history
             if operation.command == "read" and operation.outcome == SUCCESS]
    steps = []
    fence_times = compute_fence_times(history)
    for index, write in enumerate(writes):
        # The time after which the write may no longer take effect.
        settle_time = min(fence_times[write.connection], math.inf
                          if write.outcome in (ABANDONED, DISCONNECTED) else write.end_time)
        if settle_time < write.start_time:
            # The write is not registered, so a read that returns it is a violation too.
            if write.outcome == SUCCESS:
                yield f"a write succeeded after its fence at {settle_time:.4f}: {write}"
            continue
        steps += [(write.start_time, START_WRITE, index), (settle_time, SETTLE_WRITE, index)]
    for index, read in enumerate(reads):
        steps += [(read.start_time, START_READ, index), (read.end_time, END_READ, index)]
    registers = SectorRegisters(max(get_sectors(operation).stop for operation in history))
    snapshots = {}
    for step_time, step, index in sorted(steps):
        if step == START_WRITE:
            registers.start_write(writes[index])
        elif step == SETTLE_WRITE:
            registers.settle_write(writes[index], step_time)
        elif step == START_READ:
            sectors = get_sectors(reads[index])
            snapshots[index] = registers.minimum_versions[sectors.start:sectors.stop]
        else:
            yield from registers.end_read(reads[index], snapshots.pop(index))
