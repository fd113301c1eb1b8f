"""Inventories that `catena init` accepts, and the directories that it writes."""
import os
import subprocess
import tomllib

import pytest

from harness import require_condition, wait_until


def apply_inventory(cluster, extra_hosts, defaults="", options=()):
    text = f'capacity = "32M"\ndata_directory = "data"\n{defaults}\n'
    for index, name in enumerate("abc", start=1):
        text += (f'[[hosts]]\nname = "{name}"\naddress = "192.0.2.{index}"\nrack = "rack-{name}"\n'
                 f"config = true\nservers = 1\nbase_port = {7000 + 1000 * index}\n")
    (path := cluster.directory / "inventory.toml").write_text(text + extra_hosts)
    return cluster.try_command("init", path, "--dir", cluster.directory, *options)


@pytest.mark.parametrize("default", ["true", "false"], ids=["override", "control_default"])
def test_host_switches_nbd_loopback_off(empty_cluster, default):
    """Otherwise every local user of the host could open every volume."""
    host = '[[hosts]]\nname = "vm"\naddress = "192.0.2.9"\ngateways = 1\nnbd_loopback = false\n'
    require_condition(apply_inventory(empty_cluster, host, f"nbd_loopback = {default}"), "init")
    path = empty_cluster.directory / "hosts/vm/gateway-1/node.toml"
    assert "nbd_address" not in tomllib.loads(path.read_text())["gateway"]


@pytest.mark.parametrize("is_retired", [True, False], ids=["retired_host", "control"])
def test_hosts_directory_lists_only_current_hosts(empty_cluster, is_retired):
    """The loops of docs/deployment.md iterate over that directory."""
    host = '[[hosts]]\nname = "a2"\naddress = "192.0.2.9"\ngateways = 1\n'
    apply_inventory(empty_cluster, host if is_retired else "")
    apply_inventory(empty_cluster, "", options=["--remove", "a2"] if is_retired else [])
    assert sorted(os.listdir(empty_cluster.directory / "hosts")) == ["a", "b", "c"]


@pytest.mark.parametrize("own_address", ["127.0.1.1", "192.0.2.9"],
                         ids=["debian_hosts_file", "control_external_address"])
def test_server_without_address_key(empty_cluster, own_address):
    """Debian resolves a host's own name to 127.0.1.1. The server registers or refuses to start."""
    cluster = empty_cluster
    hosts = ('[[hosts]]\nname = "host-d"\nrack = "rack-d"\nservers = 1\n'
             '[[hosts]]\nname = "vm"\naddress = "192.0.2.4"\ngateways = 1\n')
    if not apply_inventory(cluster, hosts):
        return
    for name, address in (("own-hosts", own_address), ("other-hosts", "192.0.2.9")):
        (cluster.directory / name).write_text(f"127.0.0.1 localhost\n{address} host-d\n")
    holder = subprocess.Popen(["unshare", "--net", "--mount", "sleep", "600"])
    cluster.exit_stack.callback(holder.kill)
    wait_until(lambda: "sleep" in open(f"/proc/{holder.pid}/comm").read(), 5)
    enter = f"nsenter --target {holder.pid} --net --mount"
    for name in ("a", "b", "c", "vm", "host-d"):
        cluster.exit_stack.callback(cluster.run_process, "host", "stop", "--force", "--dir",
                                    cluster.directory / "hosts" / name)
    subprocess.run(f"""set -e
        ip link add zone type veth peer name host-d netns {holder.pid}
        for index in 1 2 3 4; do ip address add 192.0.2.$index/24 dev zone; done
        ip link set zone up
        {enter} ip address add 192.0.2.9/24 dev host-d
        {enter} ip link set host-d up; {enter} ip link set lo up
        {enter} mount --bind {cluster.directory}/own-hosts /etc/hosts
        mount --bind {cluster.directory}/other-hosts /etc/hosts""", shell=True, check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "/etc/hosts"])
    for name in ("a", "b", "c", "vm"):
        cluster.run_command("host", "start", "--dir", cluster.directory / "hosts" / name)
    cluster.run_command("config", "bootstrap")
    if subprocess.run([*enter.split(), cluster.binary, "host", "start", "--dir",
                       cluster.directory / "hosts/host-d"]).returncode == 1:
        require_condition(own_address == "127.0.1.1", "host-d did not start")
        return
    assert wait_until(
        lambda: cluster.run_process("server", "list", "--json").stdout.count('"up"') == 4, 20), (
        (cluster.directory / "hosts/host-d/logs/storage-4.log").read_text()
        + cluster.run_command("status"))
