#!/usr/bin/env python3
"""Takes one fully written volume through a catch-up and a replacement under verified load.

The load reads every block back at the end, and the three stores must then be clean and identical.
Needs 3.3 times the volume's size in the directory. See docs/store-performance.md.
"""

import argparse
import json
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from full_copy import get_server
from systems import MIB, CatenaCluster, NbdLoad, Workload, make_real_size_condition, start_catena

LOAD = Workload(("volume0",), depth=32, rate=3000, read_fraction=0.3, warmup_seconds=0)
OUTAGE_SECONDS = 20
HEAL_TIMEOUT_SECONDS = 3600


def wait_for_three_copies(cluster: CatenaCluster, server_id: str, phase: str) -> None:
    start_time = time.monotonic()
    while time.monotonic() < start_time + HEAL_TIMEOUT_SECONDS:
        chain = json.loads(cluster.run("volume", "show", LOAD.volumes[0], "--json"))["chain"]
        full_members = [member["server"] for member in chain if member["state"] == "full"]
        if len(full_members) == 3 and server_id in full_members:
            copied_mib = int(get_server(cluster, server_id)["received_recovery_bytes"]) / MIB
            print(f"{phase}: {copied_mib:,.0f} MiB in {time.monotonic() - start_time:.1f} s")
            return
        time.sleep(0.5)
    raise TimeoutError(f"{server_id} is no full member after {HEAL_TIMEOUT_SECONDS} s")


def inject_faults(cluster: CatenaCluster) -> None:
    returning_node, lost_node, _ = cluster.list_nodes("storage")
    cluster.run_dev("stop", "--force", returning_node["id"])
    time.sleep(OUTAGE_SECONDS)
    cluster.run_dev("start", returning_node["id"])
    wait_for_three_copies(cluster, returning_node["id"], "catch-up")

    cluster.run_dev("stop", "--force", lost_node["id"])
    cluster.run("server", "add")
    cluster.run("server", "remove", lost_node["id"])
    shutil.rmtree(lost_node["data_directory"], ignore_errors=True)
    wait_for_three_copies(cluster, cluster.list_nodes("storage")[-1]["id"], "replacement")


def check_stores(cluster: CatenaCluster) -> None:
    def check_store(node: dict[str, Any]) -> tuple[int, str]:
        (store,) = json.loads(cluster.run("fsck", node["data_directory"], "--json"))
        replica = store["replicas"][-1]
        return replica["used_blocks"], replica["digest"]

    nodes = [node for node in cluster.list_nodes("storage") if node.get("pid")]
    cluster.run_dev("down")
    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(check_store, nodes))
    if len(reports) != 3 or len(set(reports)) != 1:
        raise RuntimeError(f"expected three equal (used_blocks, digest), found {reports}")
    print(f"three identical copies of {reports[0][0]} blocks")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--volume-mib", type=int, default=19200)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    arguments = parser.parse_args()
    condition = make_real_size_condition(arguments.volume_mib)
    with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
          start_catena(Path(directory) / "cluster", condition=condition) as cluster):
        load = NbdLoad(cluster.get_system().uris, LOAD, 2 * HEAL_TIMEOUT_SECONDS, "--prefill")
        try:
            inject_faults(cluster)
        finally:
            load.process.terminate()
            report = load.wait_for_report()
        print("verified load:", report["total"]["all"])
        check_stores(cluster)


if __name__ == "__main__":
    main()
