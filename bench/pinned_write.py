#!/usr/bin/env python3
"""Measures a write at depth 1, with TLS, when each node is pinned and the other cores are busy.

Needs 16 cores. See docs/performance.md.
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from systems import DEFAULT_BINARY, VOLUME_NAMES, NbdLoad, Workload, start_catena

SETTINGS = ("servers=3", "gateways=1", "capacity=1G", "force_tls=true")
CORES_PER_PROCESS = 2


def pin_process(pid: int, cores: Sequence[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)


@contextlib.contextmanager
def occupy_cores(cores: Sequence[int]) -> Iterator[None]:
    processes = [subprocess.Popen(["taskset", "--cpu-list", str(core), "sha256sum", "/dev/zero"])
                 for core in cores]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def measure_latency(uris: Sequence[str], cores: Sequence[int], seconds: float) -> str:
    load = NbdLoad(uris, Workload(VOLUME_NAMES[:1], depth=1, warmup_seconds=1), seconds,
                   "--working-set=64M", "--max-poll=0s")
    pin_process(load.process.pid, cores)
    latency = load.wait_for_report()["total"]["all"]
    return f"p50_us={latency['p50_us']:.0f} p99_us={latency['p99_us']:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
          start_catena(Path(directory) / "cluster", arguments.binary.resolve(),
                       SETTINGS) as cluster):
        node_cores = []
        for node in cluster.list_nodes("storage") + cluster.list_nodes("gateway"):
            node_cores += [cores.pop() for _ in range(CORES_PER_PROCESS)]
            pin_process(node["pid"], node_cores[-CORES_PER_PROCESS:])
        load_cores = [cores.pop() for _ in range(CORES_PER_PROCESS)]
        uris = cluster.get_system().uris
        with occupy_cores(cores):
            print("dedicated_cores", measure_latency(uris, load_cores, arguments.seconds))
            with occupy_cores(node_cores):
                print("shared_cores", measure_latency(uris, load_cores, arguments.seconds))


if __name__ == "__main__":
    main()
