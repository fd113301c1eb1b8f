#!/usr/bin/python3
"""Runs the drill `steady` with racks behind links that cannot carry the load. Needs root.

Prints the write latency over time, and how often the config leader acted against a server.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from capped_links import limit_links

RACK_COUNT = 16
# Each rack receives 12 Mbit/s of writes. The prefill leaves space for the replicas of one rack.
DRILL_OPTIONS = (
    "--servers", "48", "--racks", str(RACK_COUNT), "--capacity", "32M", "--volumes", "1600",
    "--usage", "0.7", "--rate", "2000", "--read-fraction", "0", "--volume-skew", "0.5",
    "--baseline", "5s", "--tail", "1s", "--keep",
    "--victims", "storage-48",  # So that nearly every volume counts as untouched.
    "--set", "recovery.zone_bandwidth=20M")
LOG_PATTERNS = {"evictions": "cannot reach its", "flapping": "has failed repeatedly",
                "slow": "later than those of other servers",
                "timeouts": "is unreachable", "drains": "is drained"}
INTERVAL_SECONDS = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("catena")
    parser.add_argument("--racks", type=int, default=1, help=f"limited racks, of {RACK_COUNT}")
    parser.add_argument("--mbit", type=int, default=12, help="rate of each limited link")
    parser.add_argument("--queue", type=int, default=200, help="packets in each link's queue")
    parser.add_argument("--seconds", type=int, default=100, help="duration of the limit")
    return parser.parse_args()


def print_results(directory: Path, report: Path) -> None:
    timeline = json.loads(report.read_text())["timeline"]
    for first in range(0, len(timeline), INTERVAL_SECONDS):
        rows = timeline[first:first + INTERVAL_SECONDS]
        p99_ms = statistics.median(row.get("untouched_p99_ms") or 0 for row in rows)
        print(f"from {first:3} s: median p99 of a second {p99_ms:7.1f} ms, "
              f"{rows[-1].get('healthy_volumes')} healthy volumes")
    logs = "".join(path.read_text() for path in directory.glob("logs/config-*.log"))
    print(" ".join(f"{name}={logs.count(text)}" for name, text in LOG_PATTERNS.items()))


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as parent:
        directory, report = Path(parent) / "cluster", Path(parent) / "report.json"
        with subprocess.Popen([arguments.catena, "drill", "steady", *DRILL_OPTIONS, "--fault",
                               f"{arguments.seconds + 10}s", "--dir", directory, "--json-report",
                               report, "--report", Path(parent) / "report.html"],
                              stdout=subprocess.PIPE, text=True) as drill:
            for line in drill.stdout or ():
                print(line, end="", flush=True)
                if line.startswith("created"):  # The prefill has ended.
                    time.sleep(5)
                    limit_links(drill.pid, arguments.catena, directory, arguments.mbit,
                                arguments.racks, arguments.queue)
                    time.sleep(arguments.seconds)
                    for device in ("lo", "in0"):
                        subprocess.run(["nsenter", "--net", "--target", str(drill.pid), "tc",
                                        "qdisc", "del", "dev", device, "root"], check=True)
        print_results(directory, report)


if __name__ == "__main__":
    main()
