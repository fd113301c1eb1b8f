"""`catena init` and `catena host`, with one loopback address for each host."""

import contextlib
import os
import random
import shutil

import nbd
import pytest

from cluster import MIB, REPOSITORY, Cluster, run_program, wait_until
from test_images import write_block_with_qemu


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

    def wait_for_servers(self, count):
        wait_until(lambda: self.get_status()["servers"]["up"] == count, f"{count} servers are up")

    def get_nbd_uri(self, volume, gateway="gateway-1"):
        return f"nbd+unix:///{volume}?socket={self.root}/machines/vm/data/{gateway}/nbd.sock"


@pytest.fixture
def deployment(work_directory):
    deployment = Deployment(work_directory)
    for name in "abc":
        deployment.add_host(name, "config = true\nservers = 1")
    deployment.add_host("vm", "gateways = 2")
    deployment.run("init", deployment.write_inventory(), "--dir", deployment.directory)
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
    deployment.start_hosts("a", "b", "c", "vm")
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


def test_device_that_holds_a_file_system_is_not_formatted(deployment, work_directory):
    image = work_directory / "device"
    run_program("/sbin/mkfs.ext4", image, "64M")
    content = image.read_bytes()
    with open_device(image) as device:
        deployment.add_host("d", f'devices = ["{device}"]')
        deployment.run("init", deployment.write_inventory(), "--dir", deployment.directory)
        error = deployment.run_failing("host", "start", "--dir", deployment.install_host("d"))
    assert str(device) in error
    assert image.read_bytes() == content


def test_config_replica_moves_to_another_host(deployment, work_directory):
    deployment.start_hosts("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    deployment.create_volume("before")

    machines = work_directory / "machines"
    deployment.run("host", "stop", "--force", "--dir", machines / "a", "config-1", "etcd-1")
    shutil.rmtree(machines / "a/config-1")
    deployment.inventory = deployment.inventory.replace("config = true", "", 1)
    deployment.add_host("d", "config = true")
    deployment.run("init", deployment.write_inventory(), "--dir", deployment.directory)
    deployment.start_hosts("d")
    wait_until(lambda: any("now votes" in path.read_text()
                           for path in machines.glob("*/logs/config-*.log")), "etcd-1 votes")
    for name in ("a", "b", "c", "vm"):
        deployment.run("host", "stop", "--dir", machines / name)
        deployment.start_hosts(name)

    # A quorum now needs the new replica.
    deployment.run("host", "stop", "--force", "--dir", machines / "b", "config-2", "etcd-2")
    deployment.wait_for_servers(3)
    deployment.create_volume("after")
    assert [volume["name"] for volume in deployment.run_json("volume", "list")] == [
        "after", "before"]


def test_issued_certificate_opens_the_tenants_volume(cluster, work_directory):
    cluster.run("tenant", "create", "acme")
    cluster.run("credential", "create", "vm-1", "--tenant", "acme")
    cluster.run("tenant", "certificate", "vm-1", "--dir", work_directory / "tls")
    cluster.create_volume("data", "1G", "--tenant", "acme")

    handle = nbd.NBD()
    handle.set_tls_certificates(str(work_directory / "tls"))
    handle.connect_uri(f"nbds://{cluster.get_node('gateway-1')['nbd_tls_address']}/data")
    assert handle.get_size() == 1024 * MIB
    arguments = cluster.run_json("volume", "qemu-args", "data", "--tls-dir", work_directory / "tls")
    write_block_with_qemu(arguments, 7)
    assert handle.pread(4096, 0) == b"\7" * 4096


def test_example_inventory_is_valid(work_directory):
    cluster = Cluster(work_directory / "deployment")
    inventory = REPOSITORY / "packaging/examples/inventory.toml"
    cluster.run("init", inventory, "--dir", cluster.directory)
    assert len(list(cluster.directory.glob("hosts/*/*/node.toml"))) == 8
