#!/usr/bin/env python3
"""Measures what a request costs in the zone of mass_fault.py, without a fault.

It runs the zone at its request rate and at a fifth of it, and extrapolates the cost that does not
depend on the load. Server CPU time is valid only on an idle machine. See docs/performance.md.
"""

import argparse
import contextlib
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from lone_write import count_wakeups
from mass_fault import REQUESTS_PER_SERVER
from systems import DEFAULT_BINARY, get_cpu_seconds

LOW_RATE_DIVISOR = 5


def list_server_pids(directory: Path) -> Iterator[int]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            if f"\0storage\0--config\0{directory}/".encode() in (process / "cmdline").read_bytes():
                yield int(process.name)


def read_counters(server_pids: list[int]) -> dict[str, float]:
    # The drill has its own network namespace.
    names, values = (line.split() for line in
                     Path(f"/proc/{server_pids[0]}/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return {"server_cpu_us": get_cpu_seconds(server_pids) * 1e6,
            "segments": int(values[names.index("OutSegs")]),
            "server_wakeups": count_wakeups(server_pids)}


def measure_zone(arguments: argparse.Namespace, rate: float) -> dict[str, float]:
    """Returns the growth of each counter in one second."""
    command = [sys.executable, str(Path(__file__).with_name("mass_fault.py")), "--scenario=steady",
               f"--binary={arguments.binary}", f"--servers={arguments.servers}", f"--rate={rate}",
               "--warm-up=5s", f"--baseline={arguments.seconds + 1}s", "--fault=1s"]
    with (tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
          subprocess.Popen([*command, f"--dir={directory}/zone"], stdout=subprocess.PIPE,
                           text=True) as drill):
        if not any(re.match(r" *[0-9.]+ s  baseline", line) for line in drill.stdout or ()):
            raise SystemExit("the drill ended before its baseline")
        server_pids = list(list_server_pids(Path(directory)))
        start_time = time.monotonic()
        first = read_counters(server_pids)
        time.sleep(max(0, start_time + arguments.seconds - time.monotonic()))
        seconds = time.monotonic() - start_time
        last = read_counters(server_pids)
        drill.communicate()
    return {name: (last[name] - first[name]) / seconds for name in last}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--servers", type=int, default=900, help="scales the load too")
    parser.add_argument("--seconds", type=int, default=10)
    arguments = parser.parse_args()
    rate = REQUESTS_PER_SERVER * arguments.servers
    full = measure_zone(arguments, rate)
    low = measure_zone(arguments, rate / LOW_RATE_DIVISOR)
    print("for a request:", *(f"{name}={full[name] / rate:.2f}" for name in full))
    print("in a second, whatever the load:",
          *(f"{name}={low[name] - (full[name] - low[name]) / (LOW_RATE_DIVISOR - 1):.0f}"
            for name in full))


if __name__ == "__main__":
    main()
