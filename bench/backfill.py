#!/usr/bin/env python3
"""Measures backfill and scrub with an unlimited budget, on volumes of several shapes.

Progress is the number of bytes that the servers read from the disk, so the directory must not be
on tmpfs. See docs/performance.md.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from systems import DEFAULT_BINARY, MIB, CatenaCluster, get_disk_bytes, run_program, start_catena

COPY_COUNT = 3
POLL_SECONDS = 0.005
TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Shape:
    volume_count: int
    volume_size: str
    load_options: Sequence[str]  # Of the `catena bench` that writes the volumes.


PREFILL = ("--prefill", "--duration=0.1s", "--read-fraction=1")
SCATTERED_WRITES = ("--depth=256", "--duration=3s")
SHAPES = {
    "small": Shape(1000, "64K", PREFILL),
    "sequential": Shape(1, "512M", PREFILL),
    "fragmented": Shape(1, "256M", ("--prefill", *SCATTERED_WRITES)),
    # The rate bounds the data, which could otherwise fill the stores and block the drain.
    "sparse": Shape(1, "1T", (*SCATTERED_WRITES, "--rate=25000")),
}


def time_reads(pids: Sequence[int], start: Callable[[], object], byte_count: int) -> float:
    """Returns the seconds from the first read after `start` until `byte_count` bytes are read."""
    initial_bytes = get_disk_bytes(pids, "read_bytes")
    start()
    start_time = time.monotonic()
    while (read_bytes := get_disk_bytes(pids, "read_bytes") - initial_bytes) < byte_count:
        if read_bytes == 0:
            start_time = time.monotonic()
        if time.monotonic() > start_time + TIMEOUT_SECONDS:
            raise RuntimeError(f"only {read_bytes} of {byte_count} bytes were read")
        time.sleep(POLL_SECONDS)
    return time.monotonic() - start_time


def measure_shape(cluster: CatenaCluster, shape: Shape) -> str:
    system = cluster.get_system()
    count = f"--count={shape.volume_count}"
    cluster.run("volume", "create", "data", "--size", shape.volume_size, count)
    run_program(cluster.binary, "bench", "data", count, f"--uri={system.uris[0]}",
                "--skip-read-back", *shape.load_options)
    for scope in ("zone", "rack", "server"):
        cluster.run("recovery", "set", f"recovery.{scope}_bandwidth", "1T")
    time.sleep(3)  # The servers report their used space every few seconds.
    server = json.loads(cluster.run("volume", "show", "data0", "--json"))["chain"][0]["server"]
    used_bytes = {entry["id"]: int(entry["used_bytes"])
                  for entry in json.loads(cluster.run("server", "list", "--json"))}
    backfill_seconds = time_reads(
        system.server_pids, lambda: cluster.run("server", "drain", server), used_bytes[server])
    cluster.run("server", "drain", server, "--wait")
    total_bytes = sum(used_bytes.values())
    scrub_seconds = time_reads(
        system.server_pids, lambda: cluster.run("recovery", "set", "recovery.scrub_interval", "1s"),
        total_bytes)
    return (f"{total_bytes / COPY_COUNT / MIB:.0f} MiB "
            f"| {used_bytes[server] / MIB / backfill_seconds:.0f} MiB/s "
            f"| {total_bytes / MIB / scrub_seconds:.0f} MiB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", type=Path, default=[DEFAULT_BINARY])
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    arguments = parser.parse_args()
    settings = ["servers=4", "gateways=1", "capacity=1G"]
    print("| Shape | Program | Data | Backfill | Scrub of all copies |\n" + "| --- " * 5 + "|")
    for name in arguments.shapes:
        for program in arguments.programs:
            with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
                  start_catena(Path(directory) / "cluster", program, settings) as cluster):
                print(f"| {name} | {program} | {measure_shape(cluster, SHAPES[name])} |",
                      flush=True)


if __name__ == "__main__":
    main()
