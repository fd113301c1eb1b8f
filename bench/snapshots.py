#!/usr/bin/env python3
"""Measures what snapshots cost guests, on several systems alternately, and prints a table.

Each cell is the median over the rounds, with their range. See docs/performance.md.
"""

import argparse
import concurrent.futures
import contextlib
import json
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from systems import (DEFAULT_BINARY, VOLUME_NAMES, CatenaCluster, Condition, NbdLoad, Workload,
                     run_program, start_catena, start_ceph)

CONDITION = Condition(capacity_mib=4096, is_encrypted=True)
SNAPSHOT_COUNT = 100
WRITES = Workload(warmup_seconds=0)
READS = Workload(read_fraction=1)
# Overwrites about 0.5% of each volume between two snapshots.
LAYER_WRITES = Workload(rate=13000, warmup_seconds=0)
LAYER_SECONDS = 0.1
LONE_WRITER = Workload(VOLUME_NAMES[:1], rate=2000)
TIMED_SNAPSHOT_COUNT = 20
NIGHTLY_SNAPSHOT_COUNT = 10  # Of each volume, so that the creations last long enough for a p99.
UNLIMITED_SECONDS = 3600
MERGE_TIMEOUT_SECONDS = 600

Figures = dict[str, float]


class CatenaRound:
    """One measurement of each case on one cluster. Each case is a method `measure_CASE`."""

    def __init__(self, cluster: CatenaCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.system = cluster.get_system()
        self.seconds: float = arguments.seconds
        self.guests = Workload(rate=arguments.rate, skew=0.8, read_fraction=0.3)
        self.system.prefill()

    def measure_command_ms(self, command: str) -> float:
        start_time = time.monotonic()
        self.cluster.run(*command.split())
        return 1000 * (time.monotonic() - start_time)

    def run_on_volumes(self, command: str, snapshot: object) -> list[float]:
        """Runs the snapshot command on all volumes at once, and returns each one's milliseconds."""
        commands = [f"snapshot {command} {volume}@{snapshot}" for volume in VOLUME_NAMES]
        with concurrent.futures.ThreadPoolExecutor(len(commands)) as executor:
            return list(executor.map(self.measure_command_ms, commands))

    @contextlib.contextmanager
    def run_load(self, workload: Workload) -> Iterator[Figures]:
        """Runs `workload` during the block, and then puts its latencies into the yielded dict."""
        latencies: Figures = {}
        load = NbdLoad(self.system.uris, workload, UNLIMITED_SECONDS, "--skip-read-back")
        with load.process:
            try:
                yield latencies
                load.process.terminate()
                latencies.update(load.wait_for_report()["total"]["all"])
            finally:
                load.process.kill()

    def measure_rate(self, workload: Workload) -> float:
        return self.system.measure(workload, self.seconds).per_second

    def measure_p99_us(self, action: Callable[[], object]) -> float:
        with self.run_load(self.guests) as latencies:
            action()
        return latencies["p99_us"]

    def wait_for_merges(self) -> None:
        live_bytes = 3 * CONDITION.volume_count * CONDITION.volume_size_mib << 20
        deadline = time.monotonic() + MERGE_TIMEOUT_SECONDS
        while int(json.loads(self.cluster.run("status", "--json"))["space"]["used_bytes"]) > (
                1.02 * live_bytes):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the merges did not end within {MERGE_TIMEOUT_SECONDS} s")
            time.sleep(0.1)

    def measure_none(self) -> Figures:
        return {"writes_per_second": self.measure_rate(WRITES),
                "reads_per_second": self.measure_rate(READS)}

    def measure_commands(self) -> Figures:
        """Times one command after another, and what the creations cost that volume's writer."""
        volume = LONE_WRITER.volumes[0]
        snapshots = [f"{volume}@timed{number}" for number in range(TIMED_SNAPSHOT_COUNT)]
        durations: dict[str, list[float]] = {}

        def run_commands(name: str, commands: list[str]) -> None:
            durations[name] = [self.measure_command_ms(command) for command in commands]

        with self.run_load(LONE_WRITER) as baseline:
            run_commands("show", [f"volume show {volume}"] * len(snapshots))
        with self.run_load(LONE_WRITER) as latencies:
            run_commands("create", [f"snapshot create {name}" for name in snapshots])
        run_commands("clone", [f"volume clone {name} clone{number}"
                               for number, name in enumerate(snapshots)])
        self.cluster.run("volume", "delete", "clone", "--count", len(snapshots))
        run_commands("revert", [f"snapshot revert {name} --force" for name in snapshots[::-1]])
        self.cluster.run("snapshot", "delete", snapshots[0])
        self.wait_for_merges()
        return {**{f"{name}_median_ms": statistics.median(values)
                   for name, values in durations.items()},
                **{f"{name}_max_ms": max(values) for name, values in durations.items()},
                "show_write_max_us": baseline["max_us"], "create_write_max_us": latencies["max_us"]}

    def measure_nightly(self) -> Figures:
        """Each p99 covers only the commands and their merges. The deleted snapshots are the worst
        case: every block was overwritten after them."""
        def create_snapshots() -> None:
            for number in range(NIGHTLY_SNAPSHOT_COUNT):
                self.run_on_volumes("create", number)

        def delete_snapshots() -> None:
            for number in range(NIGHTLY_SNAPSHOT_COUNT):
                self.run_on_volumes("delete", number)
            self.wait_for_merges()

        figures = {"idle_p99_us": self.measure_p99_us(lambda: time.sleep(self.seconds)),
                   "create_p99_us": self.measure_p99_us(create_snapshots)}
        self.system.prefill()
        figures["second_idle_p99_us"] = self.measure_p99_us(lambda: time.sleep(self.seconds))
        start_time = time.monotonic()
        figures["delete_p99_us"] = self.measure_p99_us(delete_snapshots)
        figures["delete_seconds"] = time.monotonic() - start_time
        return figures

    def measure_first(self) -> Figures:
        self.run_on_volumes("create", "first")
        rate = self.measure_rate(WRITES)
        self.run_on_volumes("delete", "first")
        self.wait_for_merges()
        return {"writes_per_second": rate}

    def measure_hundred(self) -> Figures:
        durations = []
        with self.run_load(LAYER_WRITES):
            for number in range(1, SNAPSHOT_COUNT + 1):
                end_time = time.monotonic() + LAYER_SECONDS
                durations += self.run_on_volumes("create", number)
                time.sleep(max(0, end_time - time.monotonic()))
        return {"create_median_ms": statistics.median(durations),
                "create_max_ms": max(durations),
                "reads_per_second": self.measure_rate(READS),
                "writes_per_second": self.measure_rate(WRITES)}


def measure_catena(system: str, directory: Path, arguments: argparse.Namespace) -> Figures:
    program, *settings = system.split(",")
    binary = DEFAULT_BINARY if program == "catena" else Path(program).resolve()
    has_snapshots = "snapshot" in run_program(binary, "--help")
    with start_catena(directory, binary, settings, CONDITION) as cluster:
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
    parser.add_argument("--cases", default="none,commands,nightly,first,hundred")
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
