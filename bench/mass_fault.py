#!/usr/bin/env python3
"""Cuts off 30% of a zone on one machine, and prints the main figures last.

It runs `catena drill`, and passes unknown options on to it. All nodes share the processors, so it
also prints the CPU time that the machine spent, which is the fault's only on an idle machine.
See docs/drills.md.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from host_sampler import read_cpu_milliseconds
from systems import DEFAULT_BINARY, run_program

REQUESTS_PER_SERVER = 25_000 / 900


@dataclass(frozen=True)
class CpuReading:
    seconds: float
    busy_seconds: float
    stolen_seconds: float

    def subtract(self, earlier: "CpuReading") -> "CpuReading":
        return CpuReading(self.seconds - earlier.seconds, self.busy_seconds - earlier.busy_seconds,
                          self.stolen_seconds - earlier.stolen_seconds)


def read_cpu() -> CpuReading:
    states = read_cpu_milliseconds()
    busy_milliseconds = sum(states[state] for state in ("user", "nice", "system", "irq", "softirq"))
    return CpuReading(time.monotonic(), busy_milliseconds / 1000, states["steal"] / 1000)


def run_drill(command: list[str]) -> dict[str, CpuReading]:
    """Returns a reading for each event, by the first word of its description."""
    readings = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as drill:
        for line in drill.stdout or ():
            print(line, end="", flush=True)
            if event := re.match(r" *[0-9.]+ s  (\w+)", line):
                readings[event[1]] = read_cpu()
    return readings


def print_cpu_time(readings: dict[str, CpuReading]) -> None:
    fault = readings.get("cut") or readings.get("kill") or readings["end"]
    baseline = fault.subtract(readings["baseline"])
    busy_cores = baseline.busy_seconds / baseline.seconds
    print(f"fault-free CPU: {busy_cores:.1f} cores, and "
          f"{baseline.stolen_seconds / baseline.seconds:.1f} stolen")
    storm = readings["end"].subtract(fault)
    if storm.seconds > 0:
        print(f"the fault's CPU time: {storm.busy_seconds - busy_cores * storm.seconds:.0f} s "
              f"more, with {storm.stolen_seconds / storm.seconds:.1f} cores stolen")


def print_figures(report: dict[str, Any]) -> None:
    print("untouched p99 by second, ms:",
          *(round(entry["untouched_p99_ms"]) for entry in report["timeline"][:120]))
    baseline = report["latency"]["baseline"]["all"]["writes"]
    print(f"fault-free writes: p50 {baseline['p50_ms']:.2f} ms, p99 {baseline['p99_ms']:.2f} ms")
    # Version 0.2.1 does not sum the volumes that have a reachable copy.
    groups = report["latency"]["storm"]
    for group in ["reachable"] if "reachable" in groups else ["untouched", "touched"]:
        if group in groups:
            p99_ms = groups[group]["writes"]["p99_ms"]
            print(f"writes to {group} volumes from the fault on: p99 {p99_ms:.1f} ms, "
                  f"{p99_ms / baseline['p99_ms']:.1f}x")
    checks = report["checks"]
    for key in ("correctness", "leaks", "resume", "skip", "registration", "untouched_latency",
                "heal_time", "deadline", "config_latency"):
        if key in checks:
            print(f"{key}: {checks[key]['measured']}")
    print("failed checks:", *(key for key, check in checks.items() if check["passed"] is False))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--scenario", default="partition", help="of `catena drill`")
    parser.add_argument("--servers", type=int, default=900)
    parser.add_argument("--rate", type=float, help="requests a second; default 28 for each server")
    parser.add_argument("--usage", default="0.85", help="a lower one shortens the prefill")
    for name, seconds in (("warm-up", 3), ("baseline", 10), ("fault", 10), ("tail", 1)):
        parser.add_argument(f"--{name}", default=f"{seconds}s", metavar="DURATION")
    arguments, drill_arguments = parser.parse_known_args()
    options = {"servers": arguments.servers, "racks": min(45, arguments.servers // 3),
               "rate": arguments.rate or REQUESTS_PER_SERVER * arguments.servers,
               "capacity": "32M", "block-skew": 4, "usage": arguments.usage,
               "baseline": arguments.baseline, "fault": arguments.fault, "tail": arguments.tail}
    if "--warmup" in run_program(arguments.binary, "drill", "--help"):
        options["warmup"] = arguments.warm_up
    with tempfile.TemporaryDirectory() as directory:
        report_file = Path(directory) / "report.json"
        readings = run_drill([
            str(arguments.binary), "drill", arguments.scenario, f"--json-report={report_file}",
            f"--report={directory}/report.html", *drill_arguments,
            *(f"--{name}={value}" for name, value in options.items())])
        if not report_file.exists():
            raise SystemExit("the drill wrote no report")
        print_figures(json.loads(report_file.read_text()))
    print_cpu_time(readings)


if __name__ == "__main__":
    main()
