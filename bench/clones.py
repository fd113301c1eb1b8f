#!/usr/bin/env python3
"""Measures what a boot storm of clones costs another volume.

Each figure is the median over the rounds, with their range. See docs/performance.md.
"""

import argparse
import json
import statistics
import tempfile
from collections.abc import Iterator
from pathlib import Path

from systems import CatenaCluster, Condition, NbdLoad, Workload, run_program, start_catena

IMAGE, QUIET_VOLUME = "volume0", "volume1"
CONDITION = Condition(volume_count=2, volume_size_mib=256, is_encrypted=True)
QUIET_LOAD = Workload([QUIET_VOLUME], read_fraction=0.3, rate=2000)
BOOT_SIZES = "4k/40:32k/40:128k/20"

Figures = Iterator[tuple[str, float]]


def run_storm(uri: str, arguments: argparse.Namespace, boot_rate: int) -> float:
    """Returns its MiB/s. `catena bench` would take the parent's data for that of another volume."""
    output = run_program(
        "fio", "--output-format=json", "--group_reporting", "--thread", "--ioengine=nbd",
        "--rw=read", f"--bssplit={BOOT_SIZES}", "--time_based", f"--runtime={arguments.seconds}",
        f"--rate_iops={boot_rate}", "--rate_process=poisson",
        *(word for index in range(arguments.clones)
          for word in (f"--name=vm{index}", "--uri=" + uri.replace("?", f"/vm{index}?"))))
    return float(json.loads(output[output.index("{"):])["jobs"][0]["read"]["bw"] / 1024)


def measure_storm(cluster: CatenaCluster, arguments: argparse.Namespace, number: int) -> Figures:
    """All clones read a new snapshot from its start, so that no cache holds it beforehand."""
    cluster.run("snapshot", "create", f"{IMAGE}@boot{number}")
    cluster.run("volume", "clone", f"{IMAGE}@boot{number}", "vm", "--count", arguments.clones)
    uris = cluster.get_system().uris

    def measure_quiet_p99_us(uri: str, boot_rate: int | None) -> tuple[float, float]:
        """Also returns the storm's MiB/s. A `boot_rate` of 0 is unlimited, and None is no storm."""
        quiet = NbdLoad([uri], QUIET_LOAD, arguments.seconds)
        mib_per_second = 0 if boot_rate is None else run_storm(uris[0], arguments, boot_rate)
        return quiet.wait_for_report()["total"]["all"]["p99_us"], mib_per_second

    baseline_us = measure_quiet_p99_us(uris[0], None)[0]
    yield "quiet p99 alone, us", baseline_us
    for load, rate in (("paced", arguments.boot_rate), ("unpaced", 0)):
        for gateway, uri in (("same", uris[0]), ("other", uris[1])):
            p99_us, mib_per_second = measure_quiet_p99_us(uri, rate)
            yield f"{load} storm, {gateway} gateway: p99 ratio", p99_us / baseline_us
            yield f"{load} storm, {gateway} gateway: storm's MiB/s", mib_per_second
    cluster.run("volume", "delete", "vm", "--count", arguments.clones, "--force")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--clones", type=int, default=200)
    parser.add_argument("--boot-rate", type=int, default=100, help="reads/s of a paced clone")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=4)
    arguments = parser.parse_args()
    results: dict[str, list[float]] = {}
    with (tempfile.TemporaryDirectory(dir=arguments.directory) as parent,
          start_catena(Path(parent) / "cluster", condition=CONDITION) as cluster):
        cluster.get_system().prefill()
        for number in range(arguments.rounds):
            for name, value in measure_storm(cluster, arguments, number):
                results.setdefault(name, []).append(value)
    for name, values in results.items():
        print(f"{name:48} {statistics.median(values):8.1f}"
              f" ({min(values):.1f} to {max(values):.1f})")


if __name__ == "__main__":
    main()
