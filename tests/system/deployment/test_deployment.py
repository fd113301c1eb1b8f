"""`catena init` and `catena host`, with one loopback address for each host."""

import contextlib
import os
import random
import re
import shutil
import tomllib

import nbd
import pytest

from cluster import MIB, REPOSITORY, Cluster, get_error_line, run_program, wait_until
from test_images import write_block_with_qemu

pytestmark = pytest.mark.host_environment


class Deployment(Cluster):
    """Runs each host from a copy of its directory alone, as on separate machines."""

    def __init__(self, directory):
        super().__init__(directory / "deployment")
        self.root = directory
        self.subnet = f"127.1.{random.randrange(256)}"
        self.inventory = (f'capacity = "64 MB"\ndata_directory = "data"\n'
                          f"base_port = {random.randrange(11000, 30000)}\n"
                          "[settings]\nforce_tls = true\n")
        self.host_count = 0

    def add_host(self, name, keys):
        self.host_count += 1
        self.inventory += (f'[[hosts]]\nname = "{name}"\nrack = "rack-{name}"\n'
                           f'address = "{self.subnet}.{self.host_count}"\n{keys}\n')

    def write_inventory(self):
        path = self.root / "inventory.toml"
        path.write_text(self.inventory, encoding="utf-8-sig", newline="\r\n")
        return path

    def install_host(self, name):
        shutil.copytree(self.directory / "hosts" / name, self.root / "machines" / name,
                        dirs_exist_ok=True)
        return self.root / "machines" / name

    def start_hosts(self, *names):
        for name in names:
            self.run("host", "start", "--dir", self.install_host(name))

    def start_new_cluster(self, *names):
        self.start_hosts(*names)
        self.run("config", "bootstrap")

    def wait_for_servers(self, count):
        wait_until(lambda: self.get_status()["servers"]["up"] == count, f"{count} servers are up")

    def restart_nodes(self, name, *node_ids):
        """Installs the host's current files, and restarts the given nodes or all."""
        self.run("host", "stop", "--dir", self.root / "machines" / name, *node_ids)
        self.run("host", "start", "--dir", self.install_host(name), *node_ids)

    def apply_inventory(self, *options):
        self.run("init", self.write_inventory(), "--dir", self.directory, *options)

    def wait_for_replicas(self):
        """Waits until every config replica runs and its etcd member votes."""
        def get_states():
            replicas = self.get_status()["config"]["replicas"]
            return [(replica["reachable"], replica["etcd_state"]) for replica in replicas]

        wait_until(lambda: get_states() == [(True, "voter")] * 3, "all config replicas are healthy")

    def get_nbd_uri(self, volume, gateway="gateway-1"):
        return f"nbd+unix:///{volume}?socket={self.root}/machines/vm/data/{gateway}/nbd.sock"


@pytest.fixture
def deployment(work_directory):
    deployment = Deployment(work_directory)
    for name in "abc":
        deployment.add_host(name, "config = true\nservers = 1")
    deployment.add_host("vm", "gateways = 2")
    deployment.apply_inventory()
    yield deployment
    for host_directory in work_directory.glob("machines/*"):
        deployment.run("host", "stop", "--force", "--dir", host_directory)
        print(Cluster(host_directory).read_logs())


@contextlib.contextmanager
def open_device(path):
    """Yields a loop device where the test may create one, and otherwise the file itself."""
    if os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK):
        yield path
        return
    device = run_program("losetup", "--find", "--show", path).stdout.strip()
    try:
        yield device
    finally:
        run_program("losetup", "--detach", device)


def test_hosts_form_a_cluster_and_grow_by_a_raw_device(deployment, work_directory):
    deployment.start_new_cluster("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    deployment.create_volume("data")
    data = os.urandom(MIB)
    with deployment.connect("data") as handle:
        handle.pwrite(data, 0)

    run_program("truncate", "--size", "200M", work_directory / "device")
    with open_device(work_directory / "device") as device:
        deployment.add_host("d", f'devices = ["{device}"]')
        output = deployment.run("server", "add", "--inventory", deployment.write_inventory()).stdout
        assert output.startswith("Added storage-4 on d\nCopy")
        deployment.start_hosts("d")
        deployment.wait_for_servers(4)
        deployment.run("server", "drain", "storage-1")
        wait_until(lambda: "storage-1" not in deployment.get_chain("data"), "storage-1 is drained")
        deployment.wait_until_healthy()

        deployment.run("host", "stop", "--dir", work_directory / "machines/d")
        assert deployment.run_json("fsck", device)[0]["used_blocks"] == 256
    with deployment.connect("data", "gateway-2") as handle:
        assert handle.pread(MIB, 0) == data


def test_new_deployment_serves_nothing_until_the_bootstrap(deployment):
    deployment.start_hosts("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    status = deployment.get_status()
    assert status["summary"]["level"] == "critical"
    assert (status["problems"][0]["kind"], status["problems"][0]["command"]) == (
        "config_empty", "catena config bootstrap")
    assert "config bootstrap" in deployment.run_failing("volume", "create", "data", "--size", "1M")
    assert "metadata store is empty" in deployment.run_failing("status", "--wait", "--timeout=1s")

    assert deployment.run("config", "bootstrap").stdout == "Initialized the config store\n"
    deployment.create_volume("data")
    assert "already initialized" in deployment.run("config", "bootstrap").stdout
    with deployment.connect("data") as handle:
        assert handle.pread(512, 0) == bytes(512)


def test_device_that_holds_a_file_system_is_not_formatted(deployment, work_directory):
    image = work_directory / "device"
    run_program("/sbin/mkfs.ext4", image, "64M")
    content = image.read_bytes()
    with open_device(image) as device:
        deployment.add_host("d", f'devices = ["{device}"]')
        deployment.apply_inventory()
        error = deployment.run_failing("host", "start", "--dir", deployment.install_host("d"))
    assert str(device) in error
    assert image.read_bytes() == content


def test_config_replica_moves_to_another_host(deployment, work_directory):
    deployment.start_new_cluster("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    deployment.create_volume("before")

    machines = work_directory / "machines"
    deployment.run("host", "stop", "--force", "--dir", machines / "a", "config-1", "etcd-1")
    deployment.inventory = deployment.inventory.replace("config = true", "", 1)
    deployment.add_host("d", "config = true")
    deployment.apply_inventory("--remove", "config-1")
    deployment.restart_nodes("b", "config-2")
    deployment.restart_nodes("c", "config-3")
    deployment.run("host", "start", "--dir", deployment.install_host("d"), "etcd-1")
    wait_until(lambda: [problem["reason"] for problem in deployment.get_status()["problems"]]
               == ["config-1 is unreachable"], "etcd-1 votes")
    for name, *node_ids in (("a", "storage-1"), ("b", "storage-2"), ("c", "storage-3"), ("vm",)):
        deployment.restart_nodes(name, *node_ids)
    deployment.run("status", "--wait", "--ignore", "config-1")
    assert "config-1 is unreachable" in deployment.run_failing("status", "--wait", "--timeout", 0)
    deployment.start_hosts("d")
    deployment.run("status", "--wait")

    # The old host still has the configuration and the data of the replica.
    for role in ("etcd", "config"):
        for _ in range(5):
            result = deployment.run(role, "--config", machines / "a/config-1/node.toml",
                                    check=False)
            assert result.returncode == 1
            assert f"config-1 has moved to https://{deployment.subnet}.5:" in result.stderr
            # If no member answers within 500 ms, the replica starts and exits at a later check.
            if "config-1 listens" not in result.stderr:
                break
        assert f"config-1 has moved to https://{deployment.subnet}.5:" in get_error_line(result)

    # A quorum now needs the new replica.
    deployment.run("host", "stop", "--force", "--dir", machines / "b", "config-2", "etcd-2")
    deployment.wait_for_servers(3)
    deployment.create_volume("after")
    assert [volume["name"] for volume in deployment.run_json("volume", "list")] == [
        "after", "before"]


def test_keys_are_rotated_one_host_at_a_time_while_a_volume_is_in_use(deployment, work_directory):
    deployment.start_new_cluster("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    deployment.create_volume("data")
    old_deployment = Cluster(shutil.copytree(deployment.directory, work_directory / "old"))
    data = b""
    for step in ("begin", "switch", "finish"):
        deployment.apply_inventory("--rotate-keys", step)
        for name in ("a", "vm", "b", "c"):
            deployment.restart_nodes(name)
            deployment.wait_for_servers(3)
            deployment.wait_for_replicas()
            with deployment.connect("data") as handle:
                data += os.urandom(4096)
                handle.pwrite(data[-4096:], len(data) - 4096)
                assert handle.pread(len(data), 0) == data
            deployment.wait_until_healthy()

    assert "certificate" in old_deployment.run_failing("status")
    machine = work_directory / "machines/a"
    shutil.copy(old_deployment.directory / "hosts/a/storage-1/node.key", machine / "storage-1")
    for command in ("stop", "start"):
        deployment.run("host", command, "--dir", machine, "storage-1")
    wait_until(lambda: "do not match" in (machine / "logs/storage-1.log").read_text(),
               "the old key is refused")
    deployment.wait_for_servers(2)


def test_admin_token_is_rotated_without_a_restart(deployment, work_directory):
    deployment.start_new_cluster("a", "b", "c")
    old_deployment = Cluster(shutil.copytree(deployment.directory, work_directory / "old"))
    old_deployment.get_status()
    deployment.apply_inventory("--rotate-admin-token")
    for name in "abc":
        deployment.install_host(name)
    deployment.wait_for_servers(3)
    assert "admin token" in old_deployment.run_failing("status")


def test_nbd_authority_is_rotated_beside_a_client_of_the_old_one(deployment, work_directory):
    def create_credential(identity):
        deployment.run("credential", "create", identity, "--tenant", "default")
        deployment.run("tenant", "certificate", identity, "--dir", work_directory / identity)

    def connect(identity):
        handle = nbd.NBD()
        handle.set_tls_certificates(str(work_directory / identity))
        export_name = deployment.get_pinned_name("data")
        handle.connect_uri(f"nbds://{deployment.subnet}.4:{port}/{export_name}")
        return handle

    def run_step(step):
        deployment.apply_inventory("--rotate-nbd-ca", step)
        deployment.restart_nodes("vm")

    deployment.start_new_cluster("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    deployment.create_volume("data")
    port = re.search(r"nbd_tls_address = .*:(\d+)", deployment.cluster_file.read_text())[1]
    create_credential("old")
    old_key = tomllib.loads((deployment.directory / "secrets.toml").read_text())["nbd_ca"]
    run_step("begin")
    create_credential("new")
    for identity in ("old", "new"):
        connect(identity).shutdown()
    assert "credential 'old' is older" in deployment.run_failing(
        "init", deployment.write_inventory(), "--dir", deployment.directory,
        "--rotate-nbd-ca", "finish")

    deployment.apply_inventory("--rotate-nbd-ca", "finish", "--force")
    run_step("finish")
    connect("new").shutdown()
    assert old_key["private_key"] not in (deployment.directory / "secrets.toml").read_text()
    # With both CAs it trusts the gateway, so that the gateway gets to refuse its certificate.
    shutil.copy(work_directory / "new/ca-cert.pem", work_directory / "old")
    with pytest.raises(nbd.Error):
        connect("old")
    wait_until(lambda: "refused a client of credential 'old'" in deployment.run("status").stdout,
               "status reports the refusal")


def test_issued_certificate_opens_the_tenants_volume(cluster, work_directory):
    cluster.run("tenant", "create", "acme")
    cluster.run("credential", "create", "vm-1", "--tenant", "acme")
    cluster.run("tenant", "certificate", "vm-1", "--dir", work_directory / "tls")
    cluster.create_volume("data", "1G", "--tenant", "acme")

    handle = nbd.NBD()
    handle.set_tls_certificates(str(work_directory / "tls"))
    address = cluster.get_node("gateway-1")["nbd_tls_address"]
    handle.connect_uri(f"nbds://{address}/{cluster.get_pinned_name('data')}")
    assert handle.get_size() == 1024 * MIB
    arguments = cluster.run_json("volume", "qemu-args", "data", "--tls-dir", work_directory / "tls")
    write_block_with_qemu(arguments, 7)
    assert handle.pread(4096, 0) == b"\7" * 4096


def test_unknown_inventory_key_is_named_with_its_line(deployment):
    deployment.add_host("d", "server = 1")
    error = deployment.run_failing("init", deployment.write_inventory(), "--dir",
                                   deployment.directory)
    line_count = len(deployment.inventory.splitlines())
    assert error.endswith(f"inventory.toml:{line_count}: unknown key 'server'")


def test_example_inventory_is_valid(work_directory):
    cluster = Cluster(work_directory / "deployment")
    inventory = REPOSITORY / "packaging/examples/inventory.toml"
    cluster.run("init", inventory, "--dir", cluster.directory)
    assert len(list(cluster.directory.glob("hosts/*/*/node.toml"))) == 8
