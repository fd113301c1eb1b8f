#!/usr/bin/env python3
"""Counts the packets, wake-ups and CPU time of one unbatched request, with TLS.

The defaults give each volume, link and gateway connection the request rate that it has in a zone
of 900 servers. Each cluster runs in its own network namespace, so this needs root or `unshare -r`.
See docs/performance.md.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from systems import (DEFAULT_BINARY, CatenaCluster, NbdLoad, Workload, get_cpu_seconds,
                     run_program, start_catena)

SETTINGS = ("capacity=1G", "storage.sparse_file=true", "recovery.max_neighbors=16",
            "force_tls=true", "max_poll_duration=0")
GATEWAYS_PER_SERVER = 0.07
VOLUMES_PER_SERVER = 16.7
REQUEST_RATE_PER_SERVER = 111
WARMUP_SECONDS = 5


def count_wakeups(pids: list[int]) -> int:
    return sum(int(line.split()[1]) for pid in pids
               for line in Path(f"/proc/{pid}/status").read_text().splitlines()
               if line.startswith("voluntary_ctxt_switches"))


def count_segments(gateway_pids: list[int]) -> Counter[str]:
    """Returns the TCP segments that have been sent on the open connections, by sender."""
    counts: Counter[str] = Counter()
    for line in run_program("ss", "--tcp", "--info", "--processes", "--numeric", "--oneline",
                            "--no-header").splitlines():
        fields = dict(word.split(":", 1) for word in line.split() if "segs_out:" in word)
        sender = "gateway" if any(f"pid={pid}," in line for pid in gateway_pids) else "server"
        counts[f"{sender}_packets"] += int(fields.get("segs_out", 0))
        counts[f"{sender}_packets_with_data"] += int(fields.get("data_segs_out", 0))
    return counts


def count_disk_requests(directory: Path) -> dict[str, int]:
    """Returns the requests of all processes to the device of `directory`, if it has one."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        return {}
    fields = [int(field) for field in path.read_text().split()]
    return {"disk_reads": fields[0], "disk_writes": fields[4], "disk_flushes": fields[15]}


def read_counters(server_pids: list[int], gateway_pids: list[int],
                  directory: Path) -> dict[str, float]:
    interfaces = json.loads(run_program("ip", "-json", "-statistics", "link"))
    return {"packets": sum(link["stats64"]["tx"]["packets"] for link in interfaces),
            "server_wakeups": count_wakeups(server_pids),
            "server_cpu_us": get_cpu_seconds(server_pids) * 1e6,
            "gateway_cpu_us": get_cpu_seconds(gateway_pids) * 1e6,
            **count_segments(gateway_pids), **count_disk_requests(directory)}


def measure_cluster(cluster: CatenaCluster, arguments: argparse.Namespace) -> dict[str, float]:
    volume_count = round(VOLUMES_PER_SERVER * arguments.servers)
    rate = REQUEST_RATE_PER_SERVER * arguments.servers
    cluster.run("volume", "create", "lone", "--size", "1G", "--count", volume_count)
    system = cluster.get_system()
    gateway_pids = [node["pid"] for node in cluster.list_nodes("gateway")]
    workload = Workload(["lone"], depth=64, skew=0.8, read_fraction=arguments.read_fraction,
                        rate=rate, warmup_seconds=WARMUP_SECONDS)
    # The load outlasts the second reading of the counters.
    load = NbdLoad(system.uris, workload, arguments.seconds + 2, f"--count={volume_count}",
                   "--working-set=256K", "--max-poll=0s", "--skip-read-back",
                   *(["--prefill"] if arguments.read_fraction else []))
    start_time = time.monotonic()
    first = read_counters(list(system.server_pids), gateway_pids, arguments.directory)
    time.sleep(max(0, start_time + arguments.seconds - time.monotonic()))
    request_count = rate * (time.monotonic() - start_time)
    last = read_counters(list(system.server_pids), gateway_pids, arguments.directory)
    latency = load.wait_for_report()["total"]["all"]
    return {**{name: (last[name] - first[name]) / request_count for name in sorted(last)},
            **{name: latency[name] for name in ("p50_us", "p99_us")}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="*", default=["catena"], help="as for compare.py")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--servers", type=int, default=100, help="scales the load too")
    parser.add_argument("--read-fraction", type=float, default=0)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--in-namespace", action="store_true",
                        help="use the current network namespace, which must carry nothing else")
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        sys.exit(subprocess.call(["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"]))
    run_program("ip", "link", "set", "lo", "up")
    common_settings = (*SETTINGS, f"servers={arguments.servers}",
                       f"gateways={max(1, round(GATEWAYS_PER_SERVER * arguments.servers))}")
    for system in arguments.systems:
        program, *settings = system.split(",")
        binary = DEFAULT_BINARY if program == "catena" else Path(program).resolve()
        with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
              start_catena(Path(directory) / "cluster", binary,
                           (*common_settings, *settings)) as cluster):
            results = measure_cluster(cluster, arguments)
        print(system, *(f"{name}={value:.2f}" for name, value in results.items()), flush=True)


if __name__ == "__main__":
    main()
