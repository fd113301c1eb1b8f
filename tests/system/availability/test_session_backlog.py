"""Clients that connect and disconnect leave no backlog of sessions in the gateway."""
import statistics
import subprocess
import sys
import time

import pytest

from harness import Cluster, make_block, parse_qemu_arguments

LOAD_SECONDS = 20
# Opens the export, closes it with NBD_CMD_DISC, and repeats. It sends no read or write.
CONNECT_LOOP = """
import nbd, sys, time
deadline = time.monotonic() + float(sys.argv[2])
while time.monotonic() < deadline:
    handle = nbd.NBD()
    handle.set_export_name("v")
    handle.connect_unix(sys.argv[1])
    handle.shutdown()
    time.sleep(float(sys.argv[3]))
"""


def measure_median_latencies(clients, duration_seconds):
    """The clients write alternately, so that the machine's load affects each alike."""
    latencies = {client: [] for client in clients}
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        for client in clients:
            start_time = time.monotonic()
            client.write_data(make_block("A"), 0)
            latencies[client].append(time.monotonic() - start_time)
        time.sleep(0.005)
    return map(statistics.median, latencies.values())


@pytest.mark.parametrize("interval_seconds", [0, 0.05], ids=["trigger", "control"])
def test_other_tenant_keeps_its_latency_after_connection_loop(cluster, register_cluster,
                                                              interval_seconds):
    """Four processes reconnect to volume v. Volume a, of another tenant, has the same thread.
    A second cluster is the baseline."""
    for tenant, volume in (("alice", "v"), ("bob", "a")):
        cluster.run_command("tenant", "create", tenant)
        cluster.run_command("volume", "create", volume, "--size", "16M", "--tenant", tenant)
    socket_path = parse_qemu_arguments(cluster.get_qemu_arguments("v"))[1]["server"]["path"]
    baseline_cluster = register_cluster(cluster.directory / "baseline",
                                        lambda directory: Cluster(directory, cluster.exit_stack))
    baseline_cluster.up("--servers", 3, "--racks", 3, "--capacity", "64M")
    baseline_cluster.run_command("volume", "create", "a", "--size", "16M")
    clients = [baseline_cluster.connect_client("a"), cluster.connect_client("a")]
    for client in clients:
        client.write_data(make_block("A"), 0)
    processes = [subprocess.Popen([sys.executable, "-c", CONNECT_LOOP, socket_path,
                                   str(LOAD_SECONDS), str(interval_seconds)]) for _ in range(4)]
    assert [process.wait(120) for process in processes] == [0] * 4
    time.sleep(1)  # No client of v exists from here on.
    file_size = (cluster.directory / "data" / "gateway-1" / "clients").stat().st_size
    baseline_latency, later_latency = measure_median_latencies(clients, 3)
    print(f"baseline_latency={baseline_latency:.4f} later_latency={later_latency:.4f} "
          f"clients_file_size={file_size}")
    assert later_latency < 5 * baseline_latency + 0.002
