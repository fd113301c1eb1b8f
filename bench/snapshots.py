#!/usr/bin/env python3
"""Measures what snapshots cost guests, on several systems alternately, and prints a table.

Each cell is the median over the rounds, with their range. See docs/performance.md.
"""

import argparse
import concurrent.futures
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from systems import (DEFAULT_BINARY, VOLUME_NAMES, CatenaCluster, Condition, NbdLoad, Workload,
                     run_program, start_catena, start_ceph)

CONDITION = Condition()
SNAPSHOT_COUNT = 100
WRITES = Workload(warmup_seconds=0)
READS = Workload(read_fraction=1)
# Overwrites about 0.5% of each volume between two snapshots.
LAYER_WRITES = Workload(rate=13000, warmup_seconds=0)
LAYER_SECONDS = 0.1

Figures = dict[str, float]


class CatenaRound:
    """One measurement of each case on one cluster. Each case is a method `measure_CASE`."""

    def __init__(self, cluster: CatenaCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.system = cluster.get_system()
        self.seconds: float = arguments.seconds
        self.guests = Workload(rate=arguments.rate, skew=0.8, read_fraction=0.3)
        self.system.prefill()

    def run_on_volumes(self, command: str, snapshot: object) -> list[float]:
        """Runs the snapshot command on all volumes at once, and returns each one's seconds."""
        def run_command(volume: str) -> float:
            start_time = time.monotonic()
            self.cluster.run("snapshot", command, f"{volume}@{snapshot}")
            return time.monotonic() - start_time

        with concurrent.futures.ThreadPoolExecutor(len(VOLUME_NAMES)) as executor:
            return list(executor.map(run_command, VOLUME_NAMES))

    def start_load(self, workload: Workload, seconds: float) -> NbdLoad:
        return NbdLoad(self.system.uris, workload, seconds, "--skip-read-back")

    def measure_rate(self, workload: Workload) -> float:
        return self.system.measure(workload, self.seconds).per_second

    def measure_p99_us(self, action: Callable[[], object]) -> float:
        load = self.start_load(self.guests, self.seconds)
        action()
        return float(load.wait_for_report()["total"]["all"]["p99_us"])

    def wait_for_merges(self) -> None:
        live_bytes = 3 * CONDITION.volume_count * CONDITION.volume_size_mib << 20
        while int(json.loads(self.cluster.run("status", "--json"))["space"]["used_bytes"]) > (
                1.02 * live_bytes):
            time.sleep(0.1)

    def measure_none(self) -> Figures:
        return {"writes_per_second": self.measure_rate(WRITES),
                "reads_per_second": self.measure_rate(READS)}

    def measure_nightly(self) -> Figures:
        """Deletes snapshots after which every block was overwritten, which is the worst case."""
        figures = {"idle_p99_us": self.measure_p99_us(lambda: None),
                   "create_p99_us": self.measure_p99_us(lambda: self.run_on_volumes("create", 0))}
        self.system.prefill()
        figures["second_idle_p99_us"] = self.measure_p99_us(lambda: None)
        load = self.start_load(self.guests, 3600)
        start_time = time.monotonic()
        self.run_on_volumes("delete", 0)
        self.wait_for_merges()
        figures["delete_seconds"] = time.monotonic() - start_time
        load.process.terminate()
        figures["delete_p99_us"] = float(load.wait_for_report()["total"]["all"]["p99_us"])
        return figures

    def measure_first(self) -> Figures:
        self.run_on_volumes("create", "first")
        rate = self.measure_rate(WRITES)
        self.run_on_volumes("delete", "first")
        self.wait_for_merges()
        return {"writes_per_second": rate}

    def measure_hundred(self) -> Figures:
        durations = []
        load = self.start_load(LAYER_WRITES, 3600)
        for number in range(1, SNAPSHOT_COUNT + 1):
            end_time = time.monotonic() + LAYER_SECONDS
            durations += self.run_on_volumes("create", number)
            time.sleep(max(0, end_time - time.monotonic()))
        load.process.terminate()
        load.wait_for_report()
        return {"create_median_ms": 1000 * statistics.median(durations),
                "create_max_ms": 1000 * max(durations),
                "reads_per_second": self.measure_rate(READS),
                "writes_per_second": self.measure_rate(WRITES)}


def measure_catena(system: str, directory: Path, arguments: argparse.Namespace) -> Figures:
    program, *settings = system.split(",")
    binary = DEFAULT_BINARY if program == "catena" else Path(program).resolve()
    has_snapshots = "snapshot" in run_program(binary, "--help")
    with start_catena(directory, binary, ("force_tls=true", *settings), CONDITION) as cluster:
        measurements = CatenaRound(cluster, arguments)
        return {f"{case}.{name}": value for case in arguments.cases.split(",")
                if has_snapshots or case == "none"
                for name, value in getattr(measurements, f"measure_{case}")().items()}


def measure_ceph(directory: Path, seconds: float) -> Figures:
    with start_ceph(directory, CONDITION) as system:
        system.prefill()
        figures = {"none.writes_per_second": system.measure(WRITES, seconds).per_second}
        for name in VOLUME_NAMES:
            run_program("rbd", "--conf", directory / "ceph.conf", "snap", "create", f"{name}@first")
        figures["first.writes_per_second"] = system.measure(WRITES, seconds).per_second
        return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="*", default=["catena"], help="as for compare.py")
    parser.add_argument("--cases", default="none,nightly,first,hundred")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--rate", type=float, default=10000, help="of the guests in `nightly`")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=3)
    arguments = parser.parse_args()
    results: dict[tuple[str, str], list[float]] = {}
    for _ in range(arguments.rounds):
        for system in arguments.systems:
            with tempfile.TemporaryDirectory(dir=arguments.directory) as parent:
                directory = Path(parent) / "cluster"
                figures = (measure_ceph(directory, arguments.seconds) if system == "ceph"
                           else measure_catena(system, directory, arguments))
            for name, value in figures.items():
                results.setdefault((name, system), []).append(value)
    for (name, system), values in results.items():
        print(f"{name:28} {system:12} {statistics.median(values):10.1f}"
              f" ({min(values):.1f} to {max(values):.1f})")


if __name__ == "__main__":
    main()
