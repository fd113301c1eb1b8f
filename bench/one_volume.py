#!/usr/bin/env python3
"""Measures the write throughput of one QEMU client, one volume and one server, with TLS.

Each of the three servers holds every volume. See docs/performance.md.
"""

import argparse
import re
import tempfile
from pathlib import Path

from systems import (DEFAULT_BINARY, VOLUME_NAMES, Condition, NbdLoad, Workload, run_program,
                     start_catena)

CONDITION = Condition(server_count=3, volume_size_mib=32, capacity_mib=768,
                      settings=("force_tls=true",))
PREFILL_COUNT = 4  # A page of tmpfs is slow at its first access, so each is written beforehand.
QEMU_WRITES_PER_SECOND = 40000  # Only sets the length of the run.
WORKLOADS = {
    "depth_1": (Workload(VOLUME_NAMES[:1], depth=1), "p50_us"),
    "volume_16k": (Workload(VOLUME_NAMES[:1], depth=16, sizes="16k"), "per_second"),
    "volume_4k": (Workload(VOLUME_NAMES[:1], depth=256), "per_second"),
    "volume_1m": (Workload(VOLUME_NAMES[:1], depth=16, sizes="1m"), "mib_per_second"),
    "server_4k": (Workload(depth=64), "per_second"),
}


def measure_qemu(uri: str, seconds: float) -> float:
    """Returns the writes per second."""
    count = round(QEMU_WRITES_PER_SECOND * seconds)
    output = run_program("qemu-img", "bench", "-w", "-f", "raw", "-d", 64, "-s", "4k", "-c", count,
                         "--pattern=1", uri.replace("://?", f":///{VOLUME_NAMES[0]}?"))
    return count / float(re.findall(r"Run completed in (\S+) seconds", output)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="*", default=["catena"], help="as for compare.py")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--cases", nargs="+", choices=["qemu", *WORKLOADS],
                        default=["qemu", *WORKLOADS])
    parser.add_argument("--seconds", type=float, default=2)
    arguments = parser.parse_args()
    for system in arguments.systems:
        program, *settings = system.split(",")
        binary = DEFAULT_BINARY if program == "catena" else Path(program).resolve()
        with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
              start_catena(Path(directory) / "cluster", binary, settings, CONDITION) as cluster):
            nbd = cluster.get_system()
            for _ in range(PREFILL_COUNT):
                nbd.prefill()
            results = []
            for case in arguments.cases:
                if case == "qemu":
                    value = measure_qemu(nbd.uris[0], arguments.seconds)
                    results.append(f"qemu_per_second={value:.0f}")
                else:
                    workload, field = WORKLOADS[case]
                    load = NbdLoad(nbd.uris, workload, arguments.seconds, "--skip-read-back")
                    value = load.wait_for_report()["total"]["all"][field]
                    results.append(f"{case}_{field}={value:.0f}")
        print(system, *results, flush=True)


if __name__ == "__main__":
    main()
