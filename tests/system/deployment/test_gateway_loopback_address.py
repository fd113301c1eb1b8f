"""A gateway host with the default `address`, whose own name resolves to 127.0.1.1."""
import socket
import subprocess
import time

import pytest

from harness import require_condition
from test_inventory_hosts import apply_inventory


@pytest.mark.parametrize("own_address", ["127.0.1.1", "192.0.2.9"],
                         ids=["debian_hosts_file", "control_external_address"])
def test_gateway_is_reachable_or_refuses_to_start(empty_cluster, own_address):
    cluster = empty_cluster
    require_condition(apply_inventory(cluster, '[[hosts]]\nname = "vm"\ngateways = 1\n'), "init")
    (cluster.directory / "own-hosts").write_text(f"127.0.0.1 localhost\n{own_address} vm\n")
    subprocess.run(f"""set -e
        for index in 1 2 3 9; do ip address add 192.0.2.$index/32 dev lo; done
        mount --bind {cluster.directory}/own-hosts /etc/hosts""", shell=True, check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "/etc/hosts"])
    for name in ("a", "b", "c", "vm"):
        directory = cluster.directory / "hosts" / name
        cluster.exit_stack.callback(
            cluster.run_process, "host", "stop", "--force", "--dir", directory)
        if not cluster.try_command("host", "start", "--dir", directory):
            require_condition((name, own_address) == ("vm", "127.0.1.1"), f"{name} did not start")
            return
    cluster.run_command("config", "bootstrap")
    require_condition(cluster.wait_for_health(), "not healthy")
    time.sleep(6)
    with socket.socket() as client:
        assert client.connect_ex(("192.0.2.9", 7410)) == 0, cluster.run_command("status")
