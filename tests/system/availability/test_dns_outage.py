"""A name server that does not answer delays only the connections that need it."""
import socket
import subprocess
import time
import tomllib
from pathlib import Path

RESOLVER_TIMEOUT = 30


def test_gateway_serves_while_the_name_of_a_config_replica_is_unresolved(cluster):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    name_server = cluster.exit_stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    name_server.bind(("127.0.0.1", 53))
    name_server.settimeout(RESOLVER_TIMEOUT)
    resolver_file = cluster.directory / "resolv.conf"
    resolver_file.write_text(f"nameserver 127.0.0.1\noptions timeout:{RESOLVER_TIMEOUT}\n")
    subprocess.run(["mount", "--bind", resolver_file, "/etc/resolv.conf"], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "/etc/resolv.conf"], check=True)

    leader = cluster.get_status()["config"]["leader"]
    config_file = Path(cluster.get_node("gateway-1")["config_file"])
    text = config_file.read_text()
    address = next(replica["address"] for replica in tomllib.loads(text)["config_replicas"]
                   if replica["id"] != leader)
    cluster.stop("gateway-1")
    config_file.write_text(text.replace(address, "replica.test:7400"))
    cluster.start("gateway-1")
    machine = cluster.start_vm("v")
    cluster.kill("config-1", "config-2", "config-3")
    assert b"replica" in name_server.recv(512)
    deadline = time.monotonic() + 5  # Each thread of the gateway tries every replica by then.
    while time.monotonic() < deadline:
        assert machine.try_write("a", RESOLVER_TIMEOUT / 2)
