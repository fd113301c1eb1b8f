#!/usr/bin/env python3
"""Measures how long I/O stalls when a chain member is killed or paused under verified load.

Every trial uses a new cluster, so that the hold-down of a flapping server does not affect it.
"""

import argparse
import json
import os
import signal
import statistics
import tempfile
import time
from pathlib import Path

from systems import VOLUME_NAMES, NbdLoad, Workload, start_catena

POSITIONS = ("head", "middle", "tail")
WORKLOAD = Workload(depth=16, rate=8000, read_fraction=0.3)


def run_trial(directory: Path, position: int, fault: signal.Signals) -> float:
    """Returns the longest stall of any volume in seconds."""
    with start_catena(directory, settings=["capacity=512M"]) as cluster:
        chain = json.loads(cluster.run("volume", "show", VOLUME_NAMES[0], "--json"))["chain"]
        pid = next(node["pid"] for node in cluster.list_nodes("storage")
                   if node["id"] == chain[position]["server"])
        load = NbdLoad(cluster.get_system().uris, WORKLOAD, 4, "--working-set=16M", "--prefill")
        time.sleep(1)
        os.kill(pid, fault)
        try:
            report = load.wait_for_report()
        finally:
            if fault == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)
    return max(float(volume["longest_stall_seconds"]) for volume in report["volumes"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    print("| Signal | Member | Median stall | Worst stall |\n| --- | --- | --- | --- |")
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        for position, name in enumerate(POSITIONS):
            stalls = []
            for _ in range(arguments.rounds):
                with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
                    stalls.append(run_trial(Path(directory) / "cluster", position, fault))
            print(f"| {fault.name} | {name} | {statistics.median(stalls):.3f} s "
                  f"| {max(stalls):.3f} s |", flush=True)


if __name__ == "__main__":
    main()
