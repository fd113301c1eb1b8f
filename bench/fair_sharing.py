#!/usr/bin/env python3
"""Measures how volumes share disks and links, on several systems alternately, and prints a table.

Each cell is the median over the rounds, with their range.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from systems import (DEFAULT_BINARY, MIB, VOLUME_NAMES, NbdLoad, Workload, enter_private_network,
                     export_ceph_images, run_json, run_program, start_catena, start_ceph)

NORMAL_NAMES = tuple(f"normal{index}" for index in range(16))
NORMAL_SIZE_MIB = 16
ALL_NAMES = (*VOLUME_NAMES, *NORMAL_NAMES)
REQUEST_COST_BYTES = 4096  # A request's share of a resource, besides its bytes.
UNSHARED_DELAY_SECONDS = 3.5  # After the last light request, heavy volumes yield for this long.

BULK = Workload(VOLUME_NAMES[:1], depth=16, sizes="1m", is_sequential=True)
CHECKPOINT = Workload(VOLUME_NAMES[:1], depth=4, sizes="1m")
MEDIUM = Workload(VOLUME_NAMES[:4], depth=64, sizes="64k")
MIXED = Workload(depth=16, read_fraction=0.3, skew=0.99, burst=8,
                 sizes="512:5,4k:55,8k:10,16k:12,64k:10,256k:5,1m:3")
NEIGHBOURS = {"4k_depth_256": Workload(VOLUME_NAMES[0:1], depth=256),
              "64k_depth_32": Workload(VOLUME_NAMES[1:2], depth=32, sizes="64k"),
              "1m_depth_16": Workload(VOLUME_NAMES[2:3], depth=16, sizes="1m"),
              "1m_depth_4_trims": Workload(VOLUME_NAMES[3:4], depth=4, sizes="1m",
                                           trim_fraction=0.1)}

Figures = dict[str, float]
Report = dict[str, Any]


@dataclasses.dataclass
class Target:
    """A running system that has the volumes ALL_NAMES."""
    uris: dict[str, str]  # By volume.
    command: list[object]  # Runs `catena` against the cluster; empty for Ceph.

    def start_load(self, workload: Workload, seconds: float, *arguments: str) -> NbdLoad:
        return NbdLoad([self.uris[name] for name in workload.volumes], workload, seconds,
                       "--timeout=5m", *arguments)

    def prefill(self) -> None:
        self.start_load(Workload(ALL_NAMES, rate=1, warmup_seconds=0), 0.1, "--prefill",
                        "--skip-read-back").wait_for_report()

    def measure_log_writes(self, large_volume: str, seconds: float) -> Figures:
        """Runs 4 KiB writes at depth 1 on volume0, and 1 MiB writes at depth 4 on `large_volume`.
        One process does both, because a volume has one writer."""
        def format_uri(name: str) -> str:
            return "--uri=" + self.uris[name].replace("://?", f":///{name}?")

        output = run_program(
            "fio", "--output-format=json", "--ioengine=nbd", "--thread", "--time_based",
            "--refill_buffers", "--rw=write", "--size=64m", f"--runtime={seconds * 1000:.0f}ms",
            "--ramp_time=1", "--name=log", "--bs=4k", format_uri(VOLUME_NAMES[0]),
            "--name=large", "--bs=1m", "--iodepth=4", "--offset=64m", format_uri(large_volume))
        log, large = (job["write"] for job in json.loads(output[output.index("{"):])["jobs"])
        return {"log_p99_ms": log["clat_ns"]["percentile"]["99.000000"] / 1e6,
                "mib_s": large["bw_bytes"] / MIB}

    def count_chain_changes(self) -> int:
        return sum(int(run_json(*self.command, "volume", "show", name)["epoch"])
                   for name in ALL_NAMES) if self.command else 0

    @contextlib.contextmanager
    def time_status_requests(self) -> Iterator[list[float]]:
        """Yields a list that receives the seconds that each `catena status` takes."""
        durations = [0.0]
        stop_event = threading.Event()

        def poll_status() -> None:
            while self.command and not stop_event.wait(0.5):
                start_time = time.monotonic()
                subprocess.run([*map(str, self.command), "status"], capture_output=True)
                durations.append(time.monotonic() - start_time)

        thread = threading.Thread(target=poll_status)
        thread.start()
        try:
            yield durations
        finally:
            stop_event.set()
            thread.join()


def get_total(report: Report, key: str) -> float:
    return float(report["total"]["all"][key])


class Round:
    """One measurement of each case on one system. Each case is a method `measure_CASE`."""

    def __init__(self, target: Target, arguments: argparse.Namespace) -> None:
        self.target = target
        self.seconds: float = arguments.seconds
        self.mixed_rate: float = arguments.mixed_rate
        self.normal = Workload(NORMAL_NAMES, depth=16, rate=arguments.normal_rate, skew=0.99,
                               read_fraction=0.3, sizes="512:5,4k:75,8k:10,16k:10",
                               warmup_seconds=arguments.normal_warmup)

    @contextlib.contextmanager
    def keep_running(self, *workloads: Workload) -> Iterator[list[Report]]:
        """Each workload has started before the next, and ends after all. Yields a list that
        receives their reports at the end."""
        reports: list[Report] = []
        loads = [self.target.start_load(workload, 3600, "--skip-read-back")
                 for workload in workloads]
        try:
            yield reports
        finally:
            for load in loads:
                load.process.terminate()
        reports += [load.wait_for_report() for load in loads]

    def run_loads(self, *workloads: Workload, seconds_factor: float = 1) -> list[Report]:
        with self.keep_running(*workloads) as reports:
            time.sleep(self.seconds * seconds_factor)
        return reports

    def run_beside_normal_load(self, *workloads: Workload) -> tuple[list[Report], Figures]:
        baseline_us = self.normal_p99_us
        *reports, normal = self.run_loads(*workloads, self.normal)
        return reports, self.describe_normal_load(baseline_us, normal)

    @functools.cached_property
    def normal_p99_us(self) -> float:
        return get_total(self.run_loads(self.normal)[0], "p99_us")

    @functools.cached_property
    def peak_rate(self) -> float:
        return get_total(self.run_loads(Workload(skew=0.99))[0], "per_second")

    def describe_normal_load(self, baseline_us: float, report: Report) -> Figures:
        return {"normal_p99_ms": get_total(report, "p99_us") / 1000,
                "normal_p99_ratio": get_total(report, "p99_us") / baseline_us}

    def measure_normal(self) -> Figures:
        """It comes first, because a disk may stall for a while after heavy writes."""
        return {"p99_ms": self.normal_p99_us / 1000}

    def measure_own_bulk(self) -> Figures:
        with self.keep_running(Workload(NORMAL_NAMES[:1], rate=5, warmup_seconds=0)):
            own, other = (self.target.measure_log_writes(name, self.seconds)
                          for name in VOLUME_NAMES[:2])
        return {**own, "log_p99_ratio": own["log_p99_ms"] / other["log_p99_ms"]}

    def measure_bulk(self, workload: Workload) -> Figures:
        time.sleep(UNSHARED_DELAY_SECONDS)
        alone = get_total(self.run_loads(workload)[0], "mib_per_second")
        [bulk], normal = self.run_beside_normal_load(workload)
        beside = get_total(bulk, "mib_per_second")
        return {"alone_mib_s": alone, "beside_mib_s": beside, "kept_percent": 100 * beside / alone,
                **normal}

    def measure_medium(self) -> Figures:
        [medium], normal = self.run_beside_normal_load(MEDIUM)
        return {"mib_s": get_total(medium, "mib_per_second"), **normal}

    def measure_copy(self) -> Figures:
        """Drains a server at the default budget, and adds it again."""
        if not (command := self.target.command):
            return {}
        baseline_us = self.normal_p99_us
        server = run_json(*command, "volume", "show", VOLUME_NAMES[0])["chain"][0]["server"]
        with self.keep_running(self.normal) as reports:
            start_time = time.monotonic()
            run_program(*command, "server", "drain", server, "--wait")
            seconds = time.monotonic() - start_time
        run_program(*command, "server", "add", server)
        return {"seconds": seconds, **self.describe_normal_load(baseline_us, reports[0])}

    def measure_bulk_write(self) -> Figures:
        return self.measure_bulk(BULK)

    def measure_bulk_read(self) -> Figures:
        return self.measure_bulk(dataclasses.replace(BULK, read_fraction=1))

    def measure_mixed(self) -> Figures:
        [report] = self.run_loads(dataclasses.replace(MIXED, rate=self.mixed_rate))
        return {"mib_s": get_total(report, "mib_per_second"),
                "p50_ms": get_total(report, "p50_us") / 1000,
                "p99_ms": get_total(report, "p99_us") / 1000}

    def measure_neighbours(self) -> Figures:
        reports, normal = self.run_beside_normal_load(*NEIGHBOURS.values())
        shares = [get_total(report, "mib_per_second") * MIB
                  + get_total(report, "per_second") * REQUEST_COST_BYTES for report in reports]
        return {**{f"{name}_mib_s": get_total(report, "mib_per_second")
                   for name, report in zip(NEIGHBOURS, reports)},
                "share_ratio": max(shares) / min(shares), **normal}

    def measure_all_bulk(self) -> Figures:
        change_count = -self.target.count_chain_changes()
        with self.target.time_status_requests() as status_seconds:
            [bulk], normal = self.run_beside_normal_load(
                dataclasses.replace(BULK, volumes=VOLUME_NAMES))
        return {"mib_s": get_total(bulk, "mib_per_second"),
                "longest_request_s": get_total(bulk, "max_us") / 1e6,
                "chain_changes": change_count + self.target.count_chain_changes(),
                "longest_status_s": max(status_seconds), **normal}

    def measure_overload(self) -> Figures:
        """At five times the capacity, each volume always has as many requests as it may send."""
        half = Workload(depth=128, rate=self.peak_rate / 2, warmup_seconds=0)
        baseline_us = get_total(self.run_loads(half, seconds_factor=1 / 6)[0], "p99_us")
        [overload] = self.run_loads(Workload(depth=512, skew=0.99), seconds_factor=2)
        windows = self.target.start_load(half, 3).wait_for_report()["total"]["windows"]
        return {"goodput_percent": 100 * get_total(overload, "per_second") / self.peak_rate,
                "p99_ratio_after_2_s": windows[2]["all"]["p99_us"] / baseline_us}

    def measure_small_writes(self) -> Figures:
        [report] = self.run_loads(Workload(VOLUME_NAMES[:1], depth=1), seconds_factor=1 / 3)
        return {"peak_per_second": self.peak_rate, "depth_1_p50_us": get_total(report, "p50_us")}


CASES = ("normal", "mixed", "small_writes", "bulk_read", "bulk_write", "own_bulk", "medium",
         "neighbours", "all_bulk", "overload", "copy")


def spread_volumes(uris: list[str]) -> dict[str, str]:
    return {name: uris[index % len(uris)] for index, name in enumerate(ALL_NAMES)}


def start_target(stack: contextlib.ExitStack, specification: str, directory: Path) -> Target:
    if specification == "ceph":
        environment = {**os.environ, **stack.enter_context(start_ceph(directory)).environment}
        for name in NORMAL_NAMES:
            run_program("rbd", "create", f"--size={NORMAL_SIZE_MIB}M", name, env=environment)
        return Target(stack.enter_context(export_ceph_images(directory, ALL_NAMES)), [])
    program, *settings = specification.split(",")
    if program.endswith(".toml"):
        target = Target(spread_volumes(settings), [DEFAULT_BINARY, "--cluster", program])
    else:
        binary = DEFAULT_BINARY if program == "catena" else Path(program).resolve()
        cluster = stack.enter_context(
            start_catena(directory, binary, ["gateways=4", "capacity=1536M", *settings]))
        cluster.run("volume", "create", "normal", "--size", f"{NORMAL_SIZE_MIB}M",
                    "--count", len(NORMAL_NAMES))
        target = Target(spread_volumes(list(cluster.get_system().uris)),
                        [binary, "--cluster", directory / "cluster.toml"])
    return target


def format_cell(values: list[float]) -> str:
    def format_number(value: float) -> str:
        return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

    if len(values) < 2:
        return "".join(map(format_number, values))
    return "{} ({} to {})".format(
        *map(format_number, (statistics.median(values), min(values), max(values))))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="*", default=["catena", "ceph"],
                        help="ceph; catena or the path of another catena program, with settings "
                             "as in catena,force_tls=true,servers=3; or CLUSTER.toml,URI[,URI...] "
                             "for a running cluster that has volume0 to volume7 and normal0 to "
                             "normal15, whose data is destroyed")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="on the file system to measure; needs about 12 GiB per system")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, metavar="CASE",
                        help=", ".join(CASES))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=30, help="length of one measurement")
    parser.add_argument("--prefills", type=int, default=1,
                        help="use 4 on tmpfs, so that every page of the stores is allocated")
    parser.add_argument("--normal-rate", type=float, default=2700,
                        help="requests per second of the normal load")
    parser.add_argument("--normal-warmup", type=float, default=0.5,
                        help="seconds for which the normal load runs before it is measured")
    parser.add_argument("--mixed-rate", type=float, default=2000,
                        help="requests per second of the mixed load")
    parser.add_argument("--link-mbit", type=int, default=0,
                        help="after the prefill, pass all traffic between nodes through one FIFO "
                             "link of this rate, in a private network namespace; needs root")
    parser.add_argument("--foreign-writer", action="store_true",
                        help="let another process write and sync in DIRECTORY all the time")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.link_mbit:
        enter_private_network()
    results: dict[tuple[str, str], dict[str, list[float]]] = {}
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        targets = {name: start_target(stack, name, directory / str(index))
                   for index, name in enumerate(arguments.systems)}
        for target in list(targets.values()) * arguments.prefills:
            target.prefill()
        if arguments.link_mbit:
            run_program("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "burst", "70k",
                        "rate", f"{arguments.link_mbit}mbit", "limit", "64m")
        if arguments.foreign_writer:
            writer = stack.enter_context(subprocess.Popen(
                ["fio", "--name=foreign", f"--directory={directory}", "--thread", "--size=256m",
                 "--rw=write", "--bs=1m", "--direct=1", "--ioengine=io_uring", "--iodepth=4",
                 "--fdatasync=16", "--time_based", "--runtime=1d"], stdout=subprocess.DEVNULL))
            stack.callback(writer.terminate)
        for _ in range(arguments.rounds):
            for name, target in targets.items():
                current_round = Round(target, arguments)
                for case in arguments.cases:
                    figures: Figures = getattr(current_round, f"measure_{case}")()
                    print(case, name, *(f"{key}={value:.4g}" for key, value in figures.items()),
                          file=sys.stderr)
                    for key, value in figures.items():
                        results.setdefault((case, key), {}).setdefault(name, []).append(value)
    rows = [["Case", "Figure", *targets], ["---"] * (len(targets) + 2)]
    rows += [[*key, *(format_cell(values.get(name, [])) for name in targets)]
             for key, values in results.items()]
    print("\n".join(f"| {' | '.join(row)} |" for row in rows))


if __name__ == "__main__":
    main()
