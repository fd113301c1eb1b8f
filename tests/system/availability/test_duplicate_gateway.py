"""A second process with a gateway's id, as on a cloned host, does not displace the running one."""
import re
import subprocess
import time
from pathlib import Path

from harness import IO_TIMEOUT, require_condition, wait_until

LOAD_SECONDS = 5


def start_process(cluster, *arguments):
    process = subprocess.Popen(arguments)
    cluster.exit_stack.callback(process.wait)
    cluster.exit_stack.callback(process.kill)


def count_displacements(cluster):
    return sum(Path(node["log_file"]).read_text().count("replaced by a new connection")
               for node in cluster.run_json("dev", "ps", "--dir", cluster.directory))


def write_for(machine, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert machine.try_write("a")


def test_running_gateway_keeps_its_connections(start_cluster):
    cluster = start_cluster(settings=["gateway.thread_count=1"])
    cluster.run_command("volume", "create", "v", "--size", "4M", "--count", 2)
    machine = cluster.start_vm("v0")
    machine.write_block("a")
    original_file = Path(cluster.get_node("gateway-1")["config_file"])
    config_file = original_file.with_name("duplicate.toml")
    config_file.write_text(re.sub(r"(?m)^(metrics|nbd|nbd_tls)_address = .*$", "",
                                  original_file.read_text().replace("data/gateway-1", "data/copy")))
    start_process(cluster, cluster.binary, "gateway", "--config", config_file)
    socket_path = cluster.directory / "data/copy/nbd.sock"
    require_condition(wait_until(socket_path.exists, IO_TIMEOUT), "the duplicate did not start")
    start_process(cluster, "qemu-img", "bench", "-f", "raw", "-w", "-d", "1", "-c", "100000000",
                  f"nbd+unix:///v1?socket={socket_path}")
    write_for(machine, LOAD_SECONDS)
    displacement_count = count_displacements(cluster)
    write_for(machine, LOAD_SECONDS)
    assert count_displacements(cluster) == displacement_count
