#!/usr/bin/env python3
"""Runs Catena, Ceph, nbdkit and plain files alternately on one disk and prints a table.

By default each system holds eight aged volumes of 128 MiB on three servers that are 85% full, and
encrypts the traffic between its nodes. Each cell is the median over the rounds, with
the worst round in parentheses. Needs the Debian packages in bench/packages.txt.
See docs/performance.md.
"""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import functools
import math
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from full_copy import measure_beside_copy
from server_faults import measure_through_fault
from systems import (DEFAULT_BINARY, VOLUME_NAMES, Condition, Measurement, NbdLoad, NbdSystem,
                     System, Workload, create_disk_files, make_aged_condition, start_catena,
                     start_ceph, start_nbdkit)

ONE_VOLUME = VOLUME_NAMES[:1]
MIXED = Workload(sizes="512:5,4k:60,8k:10,16k:15,64k:10", read_fraction=0.3, skew=0.99)
QUIET = Workload(ONE_VOLUME, depth=16, rate=500, warmup_seconds=1)
BULK_WRITES = Workload(VOLUME_NAMES[1:], depth=16, sizes="1m", trim_fraction=0.1)
BULK_READS = Workload(VOLUME_NAMES[1:], depth=16, sizes="1m", read_fraction=1)
SEQUENTIAL_READS = Workload(sizes="1m", depth=4, is_sequential=True, read_fraction=1)
STEADY = Workload(depth=16, rate=3000, read_fraction=0.3)
# 400,000 writes/s on 900 servers are 444 for each server.
ZONE_PEAK = Workload(depth=16, rate=3 * 444, skew=0.99)
THROUGHPUT = ("per_second", "p99_us", "server_cpu_us", "disk_read_ratio", "disk_write_ratio",
              "server_memory_mib")
LATENCY = ("p50_us", "p99_us")
FAULT_LATENCY = ("p50_us", "p99_us", "max_us", "recovery_ms")
TAIL_LATENCY = ("per_second", "p50_us", "p99_us", "p999_us")
BANDWIDTH = ("mib_per_second",)
READ_BANDWIDTH = (*BANDWIDTH, "disk_read_ratio")


def measure_at_half_of_peak(system: NbdSystem, workload: Workload, seconds: float) -> Measurement:
    # The closed loop loads all volumes equally, so the peak is that of the whole cluster.
    peak = system.measure(workload, seconds / 2).per_second
    return system.measure(dataclasses.replace(workload, rate=peak / 2, depth=128), seconds)


def measure_beside_bulk_load(system: NbdSystem, workload: Workload, seconds: float,
                             gateways: slice, bulk_workload: Workload = BULK_WRITES) -> Measurement:
    """`workload` uses the first gateway, and the bulk load uses `gateways`.

    The bandwidth in the result is that of the bulk load.
    """
    bulk_load = NbdLoad(system.uris[gateways], bulk_workload, 3600)
    try:
        measurement = system.measure(workload, seconds)
    finally:
        bulk_load.process.terminate()
        bulk = bulk_load.wait_for_report()["total"]["all"]
    if bulk_workload.trim_fraction:
        system.prefill()  # Later cases must not read trimmed blocks.
    return dataclasses.replace(measurement, mib_per_second=bulk["mib_per_second"])


@dataclasses.dataclass(frozen=True)
class Case:
    workload: Workload
    metrics: tuple[str, ...]
    # Present for the cases that need `catena bench`.
    measure_nbd: Callable[[NbdSystem, Workload, float], Measurement] | None = None
    is_only_for_catena: bool = True  # If it has measure_nbd.
    has_fault: bool = False


def make_fault_case(fault: signal.Signals, warmup_seconds: float) -> Case:
    return Case(dataclasses.replace(ZONE_PEAK, warmup_seconds=warmup_seconds), FAULT_LATENCY,
                functools.partial(measure_through_fault, fault=fault),
                is_only_for_catena=False, has_fault=True)


CASES = {
    "write-depth-1": Case(Workload(ONE_VOLUME, depth=1), LATENCY),
    "read-depth-1": Case(Workload(ONE_VOLUME, depth=1, read_fraction=1), LATENCY),
    "write-zipf": Case(Workload(skew=0.99), THROUGHPUT),
    "write-uniform": Case(Workload(), THROUGHPUT),
    "write-hot-volume": Case(Workload(ONE_VOLUME, depth=16, skew=0.99), THROUGHPUT),
    "read-zipf": Case(Workload(read_fraction=1, skew=0.99), THROUGHPUT),
    "read-uniform": Case(Workload(read_fraction=1), THROUGHPUT),
    "write-512": Case(Workload(sizes="512"), ("per_second",)),
    "write-unaligned": Case(Workload(sizes="3584"), ("per_second",)),
    "write-16k": Case(Workload(sizes="16k"), BANDWIDTH),
    "write-64k": Case(Workload(sizes="64k", depth=16), BANDWIDTH),
    "write-1m": Case(Workload(sizes="1m", depth=4, is_sequential=True), BANDWIDTH),
    "read-1m": Case(SEQUENTIAL_READS, READ_BANDWIDTH),
    "read-1m-one-volume": Case(
        dataclasses.replace(SEQUENTIAL_READS, volumes=ONE_VOLUME, depth=16), READ_BANDWIDTH),
    "zone-peak": Case(ZONE_PEAK, (*TAIL_LATENCY, "server_cpu_us"), NbdSystem.measure, False),
    "open-loop-writes": Case(dataclasses.replace(ZONE_PEAK, rate=5000), TAIL_LATENCY,
                             NbdSystem.measure, False),
    "steady-alone": Case(STEADY, LATENCY, NbdSystem.measure),
    "steady-beside-copy": Case(STEADY, LATENCY + BANDWIDTH, measure_beside_copy),
    "lone-write": Case(Workload(rate=1000), (*LATENCY, "server_cpu_us"), NbdSystem.measure),
    "open-loop-mixed": Case(MIXED, TAIL_LATENCY, measure_at_half_of_peak),
    "quiet-alone": Case(QUIET, LATENCY, NbdSystem.measure),
    "quiet-beside-bulk": Case(
        QUIET, LATENCY + BANDWIDTH,
        functools.partial(measure_beside_bulk_load, gateways=slice(0, 1))),
    "quiet-beside-remote-bulk": Case(
        QUIET, LATENCY + BANDWIDTH,
        functools.partial(measure_beside_bulk_load, gateways=slice(1, None))),
    "quiet-beside-one-writer": Case(
        QUIET, LATENCY + BANDWIDTH,
        functools.partial(measure_beside_bulk_load, gateways=slice(1, None),
                          bulk_workload=Workload(VOLUME_NAMES[1:2], depth=16, sizes="1m"))),
    "quiet-beside-bulk-reads": Case(
        QUIET, LATENCY + BANDWIDTH,
        functools.partial(measure_beside_bulk_load, gateways=slice(1, None),
                          bulk_workload=BULK_READS)),
    "crash": make_fault_case(signal.SIGKILL, warmup_seconds=0.5),
    # Catena measures its tolerance for a slow server in the first 2.5 s of a load.
    "hang": make_fault_case(signal.SIGSTOP, warmup_seconds=3),
}
SEQUENTIAL_READ_CASES = ["read-1m", "read-1m-one-volume"]
# The faults come last, because a returning server changes the order of the chains.
AGED_CASES = [*SEQUENTIAL_READ_CASES, "read-depth-1", "read-zipf", "write-depth-1", "zone-peak",
              "write-zipf", "crash", "hang"]
SMALL_CASES = [name for name in CASES if not name.startswith("steady-")]
FAULT_WINDOW_SECONDS = 8
FRESH_SUFFIX = "-before-ageing"

Results = dict[tuple[str, str], list[Measurement]]  # By case and system.


def get_written_mib() -> float:
    """Returns what this machine has written to its disks since it started."""
    counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return int(counters["pgpgout"]) / 1024


class WriteLimiter:
    """Limits the average rate of disk writes by pausing between measurements."""

    def __init__(self, mib_per_second: float) -> None:
        self.mib_per_second = mib_per_second
        self.start_time, self.start_mib = time.monotonic(), get_written_mib()

    def wait_for_writeback(self) -> None:
        end_time = self.start_time + (get_written_mib() - self.start_mib) / self.mib_per_second
        time.sleep(max(end_time - time.monotonic(), 0))
        self.start_time, self.start_mib = time.monotonic(), get_written_mib()


def measure_case(system: System, case: Case, seconds: float) -> Measurement | None:
    """Returns None if `system` cannot run `case`."""
    if case.measure_nbd is None:
        return system.measure(case.workload, seconds)
    if isinstance(system, NbdSystem):
        is_suitable = system.cluster is not None or not (case.is_only_for_catena or case.has_fault)
        return case.measure_nbd(system, case.workload, seconds) if is_suitable else None
    if system.export is None or case.is_only_for_catena:
        return None
    with system.export() as exported:
        return case.measure_nbd(exported, case.workload, seconds)


def record_result(results: Results, case_name: str, system_name: str, result: Measurement) -> None:
    results.setdefault((case_name, system_name), []).append(result)
    print(case_name, system_name,
          *(f"{name}={format_value(name, value)}" for name, value in vars(result).items()),
          file=sys.stderr)


def get_case_seconds(case: Case, arguments: argparse.Namespace) -> float:
    if case.has_fault:
        return FAULT_WINDOW_SECONDS
    workload = case.workload
    is_long = workload.rate or (workload.read_fraction == 0 and workload.depth > 1)
    return float(arguments.seconds if is_long else arguments.other_seconds)


def run_cases(systems: dict[str, System], case_names: list[str], arguments: argparse.Namespace,
              label_suffix: str = "") -> Results:
    results: Results = {}
    limiter = WriteLimiter(arguments.write_limit)
    for case_name in case_names:
        case = CASES[case_name]
        if case.workload.sizes == "1m":
            time.sleep(2)  # Large requests yield for that long after small ones.
        for _ in range(arguments.rounds):
            for system_name, system in systems.items():
                limiter.wait_for_writeback()
                if measurement := measure_case(system, case, get_case_seconds(case, arguments)):
                    record_result(results, case_name + label_suffix, system_name, measurement)
    return results


def format_value(metric: str, value: float) -> str:
    return f"{value:.2f}" if metric.endswith("ratio") else f"{value:,.0f}"


def format_cell(measurements: list[Measurement], metric: str) -> str:
    values = [getattr(measurement, metric) for measurement in measurements]
    if not values:
        return ""
    worst = min(values) if metric.endswith("per_second") else max(values)
    return format_value(metric, statistics.median(values)) + (
        f" ({format_value(metric, worst)})" if len(values) > 1 else "")


def format_table(results: Results, system_names: list[str]) -> str:
    rows = [["Case", "Metric", *system_names], ["---"] * (len(system_names) + 2)]
    rows += [[case, metric, *(format_cell(results.get((case, system), []), metric)
                              for system in system_names)]
             for case in dict.fromkeys(case for case, _ in results)
             for metric in CASES[case.removesuffix(FRESH_SUFFIX)].metrics]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def start_system(stack: contextlib.ExitStack, specification: str, directory: Path,
                 condition: Condition) -> System:
    if specification == "ceph":
        return stack.enter_context(start_ceph(directory, condition))
    if specification == "nbdkit":
        return stack.enter_context(start_nbdkit(directory, condition))
    if specification == "disk":
        return create_disk_files(directory, condition)
    program, *settings = specification.split(",")
    binary = DEFAULT_BINARY if program == "catena" else Path(program).resolve()
    return stack.enter_context(start_catena(directory, binary, settings, condition)).get_system()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="*", default=["catena", "ceph"],
                        help="ceph, nbdkit, disk, catena or the path of another catena program; "
                             "the last two take settings, as in catena,capacity=2G")
    parser.add_argument("--unencrypted", action="store_true",
                        help="turn off Catena's TLS and Ceph's secure mode")
    parser.add_argument("--small", action="store_true",
                        help="use 8 fresh volumes of 128 MiB on 6 servers that are 25%% full, "
                             "which takes 15 GiB per system")
    parser.add_argument("--volume-mib", type=int, default=128,
                        help="scales the default condition, which takes 32 times this per system")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"),
                        help="on the file system to measure")
    parser.add_argument("--cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=3,
                        help="of one measurement of saturating writes or of an open loop")
    parser.add_argument("--other-seconds", type=float, default=1,
                        help="of any other measurement without a fault")
    parser.add_argument("--prefills", type=int, default=1,
                        help="use 7 with --small on tmpfs, so that all of the stores is allocated")
    parser.add_argument("--write-limit", type=float, default=math.inf, metavar="MIB_PER_SECOND",
                        help="pause between measurements to keep the average of disk writes below "
                             "this, for a disk that slows down when its cache is full")
    arguments = parser.parse_args()
    arguments.cases = arguments.cases or (SMALL_CASES if arguments.small else AGED_CASES)
    return arguments


def main() -> None:
    arguments = parse_arguments()
    condition = dataclasses.replace(
        Condition() if arguments.small else make_aged_condition(arguments.volume_mib),
        is_encrypted=not arguments.unencrypted)
    results: Results = {}
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        systems = {name: start_system(stack, name, directory / str(index), condition)
                   for index, name in enumerate(arguments.systems)}
        for system in systems.values():
            for _ in range(arguments.prefills):
                system.prefill()
        if condition.is_aged:
            fresh_cases = [name for name in arguments.cases if name in SEQUENTIAL_READ_CASES]
            results |= run_cases(systems, fresh_cases, arguments, FRESH_SUFFIX)
            with concurrent.futures.ThreadPoolExecutor() as executor:
                for future in [executor.submit(system.age) for system in systems.values()]:
                    future.result()
        results |= run_cases(systems, arguments.cases, arguments)
    print(format_table(results, list(systems)))


if __name__ == "__main__":
    main()
