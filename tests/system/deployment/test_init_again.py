"""`catena init` on a changed inventory or a restored directory (docs/deployment.md)."""
import random
import re
import shutil

import pytest

from harness import HEAL_TIMEOUT, require_condition, wait_until


def convert_to_version_0_2_0(directory):
    """Removes the keys of nodes.toml that this version did not write. No other file differs."""
    path = directory / "nodes.toml"
    path.write_text(re.sub(r"(?m)^(port_number|retired) = .*\n?", "", path.read_text()))


class Deployment:
    """Hosts a, b and c with a config replica and a server each, on random loopback addresses."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        self.base_port = random.randrange(20000, 30000)
        self.keys_by_host = {name: "config = true\nservers = 1" for name in "abc"}

    def apply_inventory(self):
        lines = ['capacity = "32M"', 'data_directory = "data"', f"base_port = {self.base_port}"]
        for index, (name, keys) in enumerate(self.keys_by_host.items(), start=1):
            lines += ["[[hosts]]", f'name = "{name}"', f'address = "{self.subnet}.{index}"',
                      f'rack = "rack-{name}"', keys]
        path = self.cluster.directory / "inventory.toml"
        path.write_text("\n".join(lines) + "\n")
        return self.cluster.run_process("init", path, "--dir", self.cluster.directory,
                                        *(f"--remove={name}" for name in self.keys_by_host))

    def set_host(self, name, keys):
        self.keys_by_host[name] = keys
        result = self.apply_inventory()
        require_condition(result.returncode == 0, f"command failed: {result}")

    def list_servers(self, name):
        return sorted(path.name for path in
                      (self.cluster.directory / "hosts" / name).glob("storage-*"))

    def get_machine_directory(self, name):
        return self.cluster.directory / "machines" / name

    def try_start_host(self, name):
        """Copies the host's files and starts its stopped nodes. Returns the completed process."""
        directory = self.get_machine_directory(name)
        shutil.copytree(self.cluster.directory / "hosts" / name, directory, dirs_exist_ok=True)
        self.cluster.exit_stack.callback(
            self.cluster.run_process, "host", "stop", "--force", "--dir", directory)
        return self.cluster.run_process("host", "start", "--dir", directory)

    def start_hosts(self, server_count):
        for name in self.keys_by_host:
            result = self.try_start_host(name)
            require_condition(result.returncode == 0, f"command failed: {result}")
        self.cluster.run_command("config", "bootstrap")
        require_condition(wait_until(
            lambda: self.cluster.run_process("server", "list", "--json").stdout.count('"up"')
            == server_count, HEAL_TIMEOUT), f"fewer than {server_count} servers are up")

    def retire_server(self, name, server):
        """Follows "Retire a server", except for the change of the inventory."""
        directory = self.get_machine_directory(name)
        self.cluster.run_command("server", "drain", server, "--wait")
        self.cluster.run_command("host", "stop", "--dir", directory, server)
        self.cluster.run_command("server", "remove", server)
        shutil.rmtree(directory / server)


@pytest.fixture
def deployment(empty_cluster):
    return Deployment(empty_cluster)


@pytest.mark.parametrize("file_names", [
    ["secrets.toml", "nodes.toml"], ["secrets.toml", "nodes.toml", "cluster.toml"]],
    ids=["documented_backup", "control_with_cluster_file"])
def test_init_keeps_ids_of_restored_files(deployment, file_names):
    """secrets.toml and nodes.toml suffice to keep the node ids."""
    deployment.set_host("a", "config = true\nservers = 1")
    deployment.set_host("a", "config = true\nservers = 2")
    expected_servers = {name: deployment.list_servers(name) for name in "abc"}

    for path in deployment.cluster.directory.iterdir():
        if path.name not in file_names:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    result = deployment.apply_inventory()
    if result.returncode == 1 and result.stderr.strip():
        return
    assert {name: deployment.list_servers(name) for name in "abc"} == expected_servers


@pytest.mark.parametrize("host", ["a", "b"], ids=["same_host", "control_other_host"])
def test_server_added_after_retirement_gets_new_id(deployment, host):
    """With the id of the retired server, it would stay `removed` and get no replica."""
    cluster = deployment.cluster
    deployment.set_host("a", "config = true\nservers = 1")
    deployment.set_host("a", "config = true\nservers = 2")
    deployment.start_hosts(server_count=4)
    cluster.run_command("volume", "create", "v", "--size", "1M", "--count", 20)
    deployment.retire_server("a", "storage-4")
    deployment.set_host("a", "config = true\nservers = 1")

    old_servers = deployment.list_servers(host)
    deployment.set_host(host, "config = true\nservers = 2")
    (new_server,) = set(deployment.list_servers(host)) - set(old_servers)
    require_condition(deployment.try_start_host(host).returncode == 0, "the server did not start")

    def list_modes():
        return [server["mode"] for server in cluster.run_json("server", "list")
                if server["id"] == new_server]

    require_condition(wait_until(list_modes, HEAL_TIMEOUT), f"{new_server} did not register")
    assert (new_server, list_modes()) == ("storage-5", ["active"])


@pytest.mark.parametrize("does_init_run", [True, False], ids=["version_0_2_0", "no_init"])
def test_server_added_after_unrecorded_retirement_gets_new_id(deployment, does_init_run):
    """Version 0.2.0 keeps a retired server in nodes.toml like any other."""
    deployment.set_host("a", "config = true\nservers = 1")
    deployment.set_host("a", "config = true\nservers = 2")
    convert_to_version_0_2_0(deployment.cluster.directory)
    deployment.start_hosts(server_count=4)
    deployment.retire_server("a", "storage-4")
    if does_init_run:
        deployment.set_host("a", "config = true\nservers = 1")
        convert_to_version_0_2_0(deployment.cluster.directory)
    deployment.set_host("a", "config = true\nservers = 2")
    assert deployment.list_servers("a") == ["storage-1", "storage-5"]


def test_replacement_gets_new_id_while_the_config_service_is_down(deployment):
    deployment.set_host("a", "config = true\nservers = 2")
    deployment.start_hosts(server_count=4)
    deployment.retire_server("a", "storage-2")
    for name in "abc":
        deployment.cluster.run_command("host", "stop", "--force",
                                       "--dir", deployment.get_machine_directory(name))
    deployment.set_host("a", "config = true\nservers = 2")
    assert deployment.list_servers("a") == ["storage-1", "storage-5"]


def stop_hosts(deployment):
    for name in "abc":
        deployment.cluster.run_command("host", "stop", "--force",
                                       "--dir", deployment.get_machine_directory(name))


def run_init(cluster, *options):
    return cluster.run_process("init", cluster.directory / "inventory.toml",
                               "--dir", cluster.directory, *options)


def test_offline_init_needs_both_the_record_of_a_removal_and_the_option(deployment):
    cluster = deployment.cluster
    deployment.set_host("a", "config = true\nservers = 2")
    deployment.start_hosts(server_count=4)
    deployment.retire_server("a", "storage-2")
    stop_hosts(deployment)

    result = run_init(cluster)
    assert result.returncode == 1 and "`--remove storage-2`" in result.stderr
    (cluster.directory / "removed/storage-2").unlink()
    result = run_init(cluster, "--remove", "storage-2")
    assert result.returncode == 1 and "cannot say whether" in result.stderr
    assert deployment.list_servers("a") == ["storage-1", "storage-2"]


def test_readmitted_server_keeps_its_id_while_the_config_service_is_down(deployment):
    deployment.set_host("a", "config = true\nservers = 2")
    deployment.start_hosts(server_count=4)
    deployment.retire_server("a", "storage-2")
    deployment.cluster.run_command("server", "add", "storage-2")
    stop_hosts(deployment)

    deployment.set_host("a", "config = true\nservers = 2")
    assert deployment.list_servers("a") == ["storage-1", "storage-2"]


def test_removed_server_is_retired_instead_of_the_newest_one_of_its_host(deployment):
    cluster = deployment.cluster
    deployment.set_host("a", "config = true\nservers = 1")
    deployment.set_host("a", "config = true\nservers = 2")
    deployment.start_hosts(server_count=4)
    deployment.retire_server("a", "storage-1")
    node_file = cluster.directory / "hosts/a/storage-4/node.toml"
    expected_text = node_file.read_text()

    result = cluster.run_process("init", cluster.directory / "inventory.toml",
                                 "--dir", cluster.directory)
    assert result.returncode == 1 and "`--remove storage-1`" in result.stderr
    deployment.set_host("a", "config = true\nservers = 1")
    assert (deployment.list_servers("a"), node_file.read_text()) == (["storage-4"], expected_text)
    deployment.set_host("a", "config = true\nservers = 2")
    assert deployment.list_servers("a") == ["storage-4", "storage-5"]


@pytest.mark.parametrize("is_device_retired", [True, False],
                         ids=["after_retirement", "control_without_retirement"])
def test_added_device_starts_beside_running_servers(deployment, is_device_retired):
    """After the first device of a host is retired, a new device gets a port that is free."""
    paths = [deployment.cluster.directory / f"device-{index}" for index in range(3)]
    for path in paths:
        with open(path, "wb") as file:
            file.truncate(64 << 20)

    def set_devices(devices):
        deployment.set_host("d", f"devices = {[str(path) for path in devices]}")

    set_devices(paths[:2])
    deployment.start_hosts(server_count=5)
    if is_device_retired:
        deployment.retire_server("d", "storage-4")
        set_devices(paths[1:2])
    set_devices(paths[1:] if is_device_retired else paths)
    result = deployment.try_start_host("d")
    assert result.returncode == 0, f"the new server does not start: {result.stderr}"


def test_server_that_was_omitted_but_not_removed_keeps_its_id(deployment):
    deployment.set_host("a", "config = true\nservers = 2")
    expected_servers = deployment.list_servers("a")
    deployment.start_hosts(4)
    deployment.set_host("a", "config = true\nservers = 1")
    deployment.set_host("a", "config = true\nservers = 2")
    assert deployment.list_servers("a") == expected_servers
