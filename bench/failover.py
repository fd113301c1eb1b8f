#!/usr/bin/env python3
"""Measures guests' latency while one server of Catena or Ceph crashes, hangs or pauses.

The load is a verified open loop. Every trial uses a new cluster, which has had no other fault.
"""

import argparse
import contextlib
import json
import os
import signal
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from systems import VOLUME_NAMES, NbdLoad, NbdSystem, Workload, start_catena, start_ceph

WORKLOAD = Workload(depth=16, rate=2000, read_fraction=0.3)
FAULT_FREE_SECONDS = 4
# A hang must outlast the 20 s after which Ceph marks a silent OSD down.
FAULT_SECONDS = {"crash": 10, "hang": 35, "pauses": 10}
PAUSE_SECONDS = 0.3
RUN_SECONDS = 0.4


@contextlib.contextmanager
def start_system(name: str, directory: Path, round_index: int) -> Iterator[tuple[NbdSystem, int]]:
    """Yields a system and the pid of the server to fail, which is another in each round."""
    if name == "ceph":
        with start_ceph(directory) as ceph:
            assert ceph.export is not None
            with ceph.export() as system:
                yield system, system.server_pids[round_index % len(system.server_pids)]
        return
    with start_catena(directory) as cluster:
        chain = json.loads(cluster.run("volume", "show", VOLUME_NAMES[0], "--json"))["chain"]
        server = chain[round_index % len(chain)]["server"]
        yield cluster.get_system(), next(node["pid"] for node in cluster.list_nodes("storage")
                                         if node["id"] == server)


def inject_fault(fault: str, pid: int) -> None:
    if fault == "crash":
        os.kill(pid, signal.SIGKILL)
        return
    end_time = time.monotonic() + FAULT_SECONDS[fault]
    while time.monotonic() < end_time:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(FAULT_SECONDS[fault] if fault == "hang" else PAUSE_SECONDS)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def run_trial(system: NbdSystem, fault: str, pid: int) -> tuple[float, float, float]:
    """Returns the fault-free p99, and the p99 and the longest request of the fault, in us."""
    system.prefill()
    fault_free = system.measure(WORKLOAD, FAULT_FREE_SECONDS)
    load = NbdLoad(system.uris, WORKLOAD, FAULT_FREE_SECONDS + FAULT_SECONDS[fault])
    time.sleep(FAULT_FREE_SECONDS)
    inject_fault(fault, pid)
    total = load.wait_for_report()["total"]["all"]
    return fault_free.p99_us, total["p99_us"], total["max_us"]


def format_range(microseconds: Sequence[float]) -> str:
    return f"{min(microseconds) / 1000:,.1f} to {max(microseconds) / 1000:,.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--systems", nargs="+", choices=("catena", "ceph"), default=["catena"])
    parser.add_argument("--faults", nargs="+", choices=FAULT_SECONDS, default=list(FAULT_SECONDS))
    arguments = parser.parse_args()
    print("| Fault | System | Fault-free p99 | p99 | Longest request |\n|---|---|---|---|---|")
    for fault in arguments.faults:
        trials: dict[str, list[tuple[float, ...]]] = {name: [] for name in arguments.systems}
        for round_index in range(arguments.rounds):
            for name, results in trials.items():
                with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
                      start_system(name, Path(directory) / name, round_index) as (system, pid)):
                    results.append(run_trial(system, fault, pid))
        for name, results in trials.items():
            print(f"| {fault} | {name} | {' | '.join(map(format_range, zip(*results)))} |",
                  flush=True)


if __name__ == "__main__":
    main()
