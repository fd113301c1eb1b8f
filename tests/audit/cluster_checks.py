"""Checks of the monitor's samples and of the stopped stores."""

import bisect
import collections
import itertools
from typing import Any, Iterator, NamedTuple

from record import BLOCK_BYTES, Event

COPY_COUNT = 3
MINIMUM_FREE_FRACTION = 0.05
# The heal deadline is computed again when a server returns, which takes up to this long.
REGISTRATION_SECONDS = 3.0
BUDGET_WINDOWS_SECONDS = (1, 5)


class Transfer(NamedTuple):
    """Bytes that `server` sent or received at some time between the two times."""

    start_time: float
    end_time: float
    server: str
    byte_count: float


def list_transfers(samples: list[Any], counter: str) -> list[Transfer]:
    transfers, previous_samples = [], {}
    for sample in samples:
        previous = previous_samples.get(sample["server"], sample)
        previous_samples[sample["server"]] = sample
        # A restart resets the counter.
        byte_count = sample[counter] - (previous[counter] if previous[counter] <= sample[counter]
                                        else 0)
        if byte_count:
            transfers.append(Transfer(previous["start_time"], sample["end_time"], sample["server"],
                                      byte_count))
    return transfers


def list_network_transfers(events: list[Event]) -> list[Transfer]:
    return [transfer for event in events for transfer in list_transfers(
        [{"start_time": start_time, "end_time": end_time, "server": server, "bytes": byte_count}
         for start_time, end_time, counters in event.details.get("received_bytes", [])
         for server, byte_count in counters.items()], "bytes")]


def find_peak_rate(transfers: list[Transfer]) -> tuple[float, float]:
    """Return a lower bound of the highest rate in any budget window, and the window's start."""
    ordered = sorted(transfers)
    peak = (0.0, 0.0)
    for (index, first), seconds in itertools.product(enumerate(ordered), BUDGET_WINDOWS_SECONDS):
        end_time = first.start_time + seconds
        window = ordered[index:bisect.bisect_left(ordered, (end_time,))]
        byte_count = sum(entry.byte_count for entry in window if entry.end_time <= end_time)
        peak = max(peak, (byte_count / seconds, first.start_time))
    return peak


def measure_budget_use(transfers: list[Transfer], final: Any) -> list[tuple[float, str]]:
    """Return the peak share of the budget of the zone and of each rack and server."""
    racks = {server["id"]: server["rack"] for server in final["servers"]}
    groups = collections.defaultdict(list)
    for transfer in transfers:
        groups["zone", "the zone"].append(transfer)
        groups["rack", racks[transfer.server]].append(transfer)
        groups["server", transfer.server].append(transfer)
    uses = []
    for (level, name), group in groups.items():
        rate, start_time = find_peak_rate(group)
        use = rate / final["status"]["recovery"][f"{level}_bandwidth"]
        uses.append((use, f"{name} used {use:.1%} of its budget at {start_time:.3f}"))
    return uses


def list_free_fractions(samples: list[Any], events: list[Event]) -> list[tuple[float, str]]:
    """Return each sample's free share, except while tenants fill servers on purpose."""
    fills = [event for event in events if event.details.get("permitted_error") == "ENOSPC"]
    return [(1 - sample["used_bytes"] / sample["capacity_bytes"],
             f"{sample['server']} at {sample['start_time']:.3f}") for sample in samples
            if sample["capacity_bytes"]
            and not any(fill.overlaps(sample["start_time"], sample["end_time"]) for fill in fills)]


def find_missed_deadlines(statuses: list[Any], events: list[Event]) -> Iterator[str]:
    """Hold each heal to the first deadline that the status publishes after the fault."""
    for heal in (event for event in events if event.name == "heal"):
        start_time = heal.start_time + REGISTRATION_SECONDS
        degraded = [sample["status"] for sample in statuses
                    if sample["status"] and start_time < sample["start_time"] < heal.end_time
                    and sum(sample["status"]["volumes"]["by_copy_count"][:COPY_COUNT])]
        deadlines = [status["recovery"]["heal_deadline"] for status in degraded
                     if status["recovery"]["heal_deadline"]]
        if deadlines and degraded[-1]["time"] > deadlines[0]:
            yield (f"the heal from {heal.start_time:.3f} missed heal_deadline={deadlines[0]} by "
                   f"{degraded[-1]['time'] - deadlines[0]:.1f} s")
        elif not deadlines and degraded and (degraded[-1]["time"] - degraded[0]["time"]
                                             > REGISTRATION_SECONDS):
            yield f"the heal from {heal.start_time:.3f} had no heal_deadline"


def find_replica_faults(final: Any, stores: list[Any]) -> Iterator[str]:
    """Require three replicas with equal digests, on the servers of each volume's chain."""
    digests = collections.defaultdict(dict)
    for store in stores:
        for replica in store.get("replicas", []):
            digests[replica["volume_id"]][store["server"]] = replica["digest"]
    for volume in final["volumes"]:
        members = {member["server"] for member in volume["chain"] if member["state"] == "full"}
        replicas = digests.pop(volume["id"], {})
        if len(members) != COPY_COUNT or set(replicas) != members:
            yield f"{volume['name']} has full members={members} and replicas={replicas}"
        elif len(set(replicas.values())) != 1:
            yield f"{volume['name']} has different digests={replicas}"
    for volume_id, replicas in digests.items():
        yield f"deleted volume_id={volume_id} has replicas={replicas}"


def find_leaks(final: Any, stores: list[Any], allocated_blocks: int) -> Iterator[str]:
    """Compare the used space with `allocated_blocks`, the blocks in which clients read data."""
    for store in stores:
        if not store["clean"]:
            yield f"fsck failed: {dict(store, replicas=[])}"
    expected_bytes = COPY_COUNT * allocated_blocks * BLOCK_BYTES
    space = final["status"]["space"]
    stored_bytes = sum(store.get("used_blocks", 0) for store in stores) * BLOCK_BYTES
    for name, actual, expected in [("used bytes by fsck", stored_bytes, expected_bytes),
                                   ("used_bytes", space["used_bytes"], expected_bytes),
                                   ("reserved_bytes", space["reserved_bytes"], 0)]:
        if actual != expected:
            yield f"{name}={actual}, expected {expected}"
