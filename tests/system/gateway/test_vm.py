"""A Linux guest keeps its ext4 file system on a Catena volume while the cluster changes."""

from collections.abc import Callable

import pytest

from cluster import MIB, Cluster, wait_until
from guest_files import start_file_writer, verify_file_system, wait_for_writes
from virtual_machine import DISK_NODE, VirtualMachine

pytestmark = pytest.mark.host_environment

StartGuest = Callable[..., VirtualMachine]


def test_guest_survives_the_restart_of_each_member_and_of_the_gateway(
        make_cluster: Callable[..., Cluster], start_guest: StartGuest) -> None:
    cluster = make_cluster(servers=3, capacity="256M")
    nbd_uri = cluster.create_volume("root", "256M")
    machine = start_guest(nbd_uri)
    start_file_writer(machine)

    for position in range(3):
        server = cluster.get_chain("root")[position]
        cluster.kill(server)
        wait_for_writes(machine)
        assert server not in cluster.get_chain("root")
        cluster.start(server)
        cluster.wait_until_healthy()
        wait_for_writes(machine)
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    wait_for_writes(machine)

    verify_file_system(machine, nbd_uri)


def test_running_guest_uses_the_space_of_a_grown_volume(cluster: Cluster,
                                                        start_guest: StartGuest) -> None:
    nbd_uri = cluster.create_volume("root", "128M")
    machine = start_guest(nbd_uri)
    start_file_writer(machine)

    cluster.run("volume", "resize", "root", "--size", "256M", "--reconnect")
    wait_for_writes(machine)
    machine.call_monitor("block_resize", **{"node-name": DISK_NODE, "size": 256 * MIB})
    wait_until(lambda: int(machine.run("blockdev --getsize64 /dev/vda")) == 256 * MIB,
               "the guest sees the new size")
    machine.run("echo marker | dd of=/dev/vda bs=1M seek=255 conv=fsync status=none")

    verify_file_system(machine, nbd_uri)
    with cluster.connect("root") as handle:
        assert handle.pread(512, 255 * MIB).startswith(b"marker\n")
