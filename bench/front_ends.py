#!/usr/bin/env python3
"""Runs the same workloads on one volume over NBD and over NVMe/TCP, alternately.

See docs/nvme.md.
"""

import argparse
import os
import tempfile
from dataclasses import replace
from pathlib import Path

from systems import Condition, NbdSystem, Workload, start_catena

WORKLOADS = {
    "write_4k_depth_1": Workload(depth=1),
    "write_4k_depth_16": Workload(depth=16),
    "write_4k_depth_128": Workload(depth=128),
    "read_4k_depth_128": Workload(depth=128, read_fraction=1),
    "write_1m_depth_8": Workload(depth=8, sizes="1M"),
    "read_1m_depth_8": Workload(depth=8, sizes="1M", read_fraction=1),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", help="for the stores; default: the temporary directory")
    parser.add_argument("--seconds", type=float, default=1.5, help="of each measurement")
    arguments = parser.parse_args()
    condition = Condition(server_count=3, volume_count=1, capacity_mib=512)
    with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
          start_catena(Path(directory), settings=["force_tls=true"],
                       condition=condition) as cluster):
        os.environ["CATENA_CLUSTER"] = f"{directory}/cluster.toml"
        cluster.get_system().prefill()
        [gateway] = cluster.list_nodes("gateway")
        uris = {"nbd_unix": f"nbd+unix://?socket={gateway['nbd_socket']}",
                "nbd_tcp": gateway["nbd_uri"], "nvme": f"nvme://{gateway['nvme_address']}"}
        print("Requests per second, p99 in us, and the gateway's CPU time per request in us")
        print(f"{'':20}" + "".join(f"{name:>22}" for name in uris))
        for name, workload in WORKLOADS.items():
            workload = replace(workload, volumes=condition.list_volumes(), warmup_seconds=0.2)
            results = [NbdSystem([uri], [gateway["pid"]], workload.volumes).measure(
                workload, arguments.seconds) for uri in uris.values()]
            print(f"{name:20}" + "".join(
                f"{result.per_second:8.0f}{result.p99_us:7.0f}{result.server_cpu_us:7.1f}"
                for result in results), flush=True)


if __name__ == "__main__":
    main()
