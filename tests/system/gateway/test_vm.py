"""A Linux guest keeps its ext4 file system on a Catena volume while the cluster changes."""

import re
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from cluster import MIB, Cluster, run_program, wait_until
from raw_nbd import wait_until_listening
from virtual_machine import DISK_NODE, VirtualMachine

pytestmark = pytest.mark.host_environment

StartVm = Callable[..., VirtualMachine]

# Overwrites 16 files in turn with new random data. Before each overwrite it reads the file from the
# disk and compares it with the checksum that it kept in the guest's memory.
WRITER_SCRIPT = """
count=0;
while [ ! -e /tmp/stop ]; do
  name=file$((count % 16));
  if [ -e /tmp/$name.md5 ]; then
    echo 1 >/proc/sys/vm/drop_caches;
    md5sum -c -s /tmp/$name.md5 || echo "checksum mismatch in $name" >&2;
  fi;
  head -c $((100000 + count % 7 * 50001)) /dev/urandom >/tmp/data;
  md5sum </tmp/data | sed "s|-|/mnt/$name|" >/tmp/$name.md5;
  dd if=/tmp/data of=/mnt/$name bs=64k conv=fsync status=none;
  count=$((count + 1));
  echo $count >/tmp/count.new;
  mv /tmp/count.new /tmp/count;
done
"""


@pytest.fixture
def start_vm(work_directory: Path) -> Iterator[StartVm]:
    machines: list[VirtualMachine] = []

    def start(disk: str | list[str], is_migration_target: bool = False) -> VirtualMachine:
        machine = VirtualMachine(work_directory / f"vm{len(machines)}", disk, is_migration_target)
        machines.append(machine)
        machine.connect()
        if not is_migration_target:
            machine.read_result()
        return machine

    yield start
    for machine in machines:
        machine.process.kill()
        machine.process.wait()


def start_writer(machine: VirtualMachine) -> None:
    machine.run("/sbin/mkfs.ext4 -q /dev/vda && mount -t ext4 -o discard /dev/vda /mnt")
    machine.run(f"echo 0 >/tmp/count; ({' '.join(WRITER_SCRIPT.split())}) 2>/tmp/errors &")
    wait_for_writes(machine, 16)


def wait_for_writes(machine: VirtualMachine, file_count: int = 4) -> None:
    expected = int(machine.run("cat /tmp/count")) + file_count
    wait_until(lambda: int(machine.run("sleep 0.2; cat /tmp/count")) >= expected,
               f"the guest has written {expected} files")


def verify_file_system(machine: VirtualMachine, nbd_uri: str) -> None:
    """Stops the guest after it has checked its files, and then runs e2fsck on the volume."""
    machine.run("touch /tmp/stop; wait")
    assert machine.run("cat /tmp/errors") == ""
    machine.run("umount /mnt && mount -t ext4 /dev/vda /mnt")
    assert machine.run("cat /tmp/*.md5 | md5sum -c").count(": OK") == 16
    machine.run("umount /mnt")
    assert not re.findall(r".*(?:I/O error|EXT4-fs (?:error|warning)).*", machine.run("dmesg"))
    machine.quit()
    image = machine.directory / "disk.img"
    run_program("nbdcopy", nbd_uri, image)
    run_program("/sbin/e2fsck", "-f", "-n", image)


def test_guest_survives_the_restart_of_each_member_and_of_the_gateway(
        make_cluster: Callable[..., Cluster], start_vm: StartVm) -> None:
    cluster = make_cluster(servers=3, capacity="256M")
    nbd_uri = cluster.create_volume("root", "256M")
    machine = start_vm(nbd_uri)
    start_writer(machine)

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


def test_guest_migrates_to_another_gateway_and_back_under_write_load(
        make_cluster: Callable[..., Cluster], start_vm: StartVm) -> None:
    cluster = make_cluster(gateways=2, capacity="256M")
    machine = start_vm(cluster.create_volume("root", "256M"))
    start_writer(machine)

    for gateway in ("gateway-2", "gateway-1"):
        target = start_vm(cluster.get_nbd_uri("root", gateway), is_migration_target=True)
        wait_for_writes(machine)  # The target's connection does not fence the source.
        machine.migrate_to(target)
        wait_for_writes(target)
        machine.quit()
        machine = target
        wait_for_writes(machine)

    verify_file_system(machine, cluster.get_nbd_uri("root"))


def test_guest_migrates_to_a_host_where_it_was_killed_and_within_a_host(
        make_cluster: Callable[..., Cluster], start_vm: StartVm) -> None:
    cluster = make_cluster(gateways=2, capacity="256M")
    nbd_uri = cluster.create_volume("root", "256M")
    first_disk, second_disk = (cluster.run_json("volume", "qemu-args", "root", "--gateway", gateway)
                               for gateway in ("gateway-1", "gateway-2"))
    killed_machine = start_vm(first_disk)
    killed_machine.run("echo marker | dd of=/dev/vda conv=fsync status=none")
    cluster.kill("gateway-1")
    killed_machine.process.kill()
    machine = start_vm(second_disk)
    start_writer(machine)
    cluster.start("gateway-1")
    wait_until_listening(nbd_uri)

    for _ in range(2):
        target = start_vm(first_disk, is_migration_target=True)
        wait_for_writes(machine)
        machine.migrate_to(target)
        wait_for_writes(target)
        machine.quit()
        machine = target
        wait_for_writes(machine)

    verify_file_system(machine, nbd_uri)


def test_running_guest_uses_the_space_of_a_grown_volume(cluster: Cluster,
                                                        start_vm: StartVm) -> None:
    nbd_uri = cluster.create_volume("root", "128M")
    machine = start_vm(nbd_uri)
    start_writer(machine)

    cluster.run("volume", "resize", "root", "--size", "256M", "--reconnect")
    wait_for_writes(machine)
    machine.call_monitor("block_resize", **{"node-name": DISK_NODE, "size": 256 * MIB})
    wait_until(lambda: int(machine.run("blockdev --getsize64 /dev/vda")) == 256 * MIB,
               "the guest sees the new size")
    machine.run("echo marker | dd of=/dev/vda bs=1M seek=255 conv=fsync status=none")

    verify_file_system(machine, nbd_uri)
    with cluster.connect("root") as handle:
        assert handle.pread(512, 255 * MIB).startswith(b"marker\n")
