"""Measures a full copy of a volume, and the guest's latency beside it."""

import dataclasses
import json
import shutil
import time
from pathlib import Path
from typing import Any

from systems import MIB, CatenaCluster, Measurement, NbdSystem, Workload

BUDGET_MIB_PER_SECOND = 400
MAX_COPIED_SHARE = 0.7  # The copy must not finish, or it would replace an aged replica.


def get_server(cluster: CatenaCluster, server_id: str) -> dict[str, Any]:
    servers = json.loads(cluster.run("server", "list", "--json"))
    return dict(next(server for server in servers if server["id"] == server_id))


def measure_beside_copy(system: NbdSystem, workload: Workload, seconds: float) -> Measurement:
    """Drains the head to a new server, and then undoes that. The bandwidth is the copy's."""
    cluster = system.cluster
    assert cluster is not None
    seconds = min(seconds,
                  MAX_COPIED_SHARE * cluster.condition.volume_size_mib / BUDGET_MIB_PER_SECOND)
    cluster.run("recovery", "set", "recovery.server_bandwidth", f"{BUDGET_MIB_PER_SECOND}M")
    cluster.run("server", "add")
    new_node = cluster.list_nodes("storage")[-1]
    head = json.loads(cluster.run("volume", "show", system.volumes[0], "--json"))["chain"][0]
    cluster.run("server", "drain", head["server"])
    while int((start := get_server(cluster, new_node["id"]))["received_recovery_bytes"]) == 0:
        time.sleep(0.05)
    measurement = system.measure(dataclasses.replace(workload, warmup_seconds=0), seconds)
    end = get_server(cluster, new_node["id"])
    cluster.run_dev("stop", "--force", new_node["id"])
    cluster.run("server", "add", head["server"])
    cluster.run("server", "remove", new_node["id"])
    shutil.rmtree(Path(new_node["data_directory"]), ignore_errors=True)
    cluster.run("status", "--wait")
    byte_count, duration_ns = (int(end[key]) - int(start[key])
                               for key in ("received_recovery_bytes", "clock_ns"))
    return dataclasses.replace(measurement, mib_per_second=byte_count / MIB / (duration_ns / 1e9))
