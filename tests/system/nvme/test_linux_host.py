"""Debian's kernel and nvme-cli as the host. One test has all phases, so that they share a boot."""

import re
import time

import pytest

from cluster import MIB, wait_until
from guest_files import check_files, check_image, start_file_writer, wait_for_writes
from guest_image import NVME_MODULES
from virtual_machine import VirtualMachine

pytestmark = [pytest.mark.host_environment, pytest.mark.timeout(2400)]

DEVICE = "/dev/nvme0n1"
SYSFS_DIRECTORY = "/sys/block/nvme0n1"
TARGET_ADDRESS = "10.0.2.100"
STALL_SECONDS = 45
COMMAND_TIMEOUT_SECONDS = 600
# Writes and verifies in a loop on both queues, until /tmp/stop exists.
FIO_COMMAND = ("/sbin/fio --name=verify --directory=/mnt --size=4m --numjobs=2 --cpus_allowed=0,1 "
               "--cpus_allowed_policy=split --ioengine=libaio --direct=1 --iodepth=32 "
               "--rw=randwrite --bssplit=512/10:4k/60:64k/25:1m/5 --verify=crc32c "
               "--verify_fatal=1 --verify_state_save=0 --minimal")


@pytest.fixture
def start_host(work_directory):
    """Returns a function that boots a guest which reaches only the address of `export`, and
    connects to it with the command that `catena nvme create` has printed."""
    machines = []

    def start_machine(export):
        address, port = export["address"].split(":")
        machine = VirtualMachine(work_directory / f"host{len(machines)}", [
            "-m", "512M", "-smp", "2", "-device", "virtio-net-pci,netdev=net,romfile=", "-netdev",
            f"user,id=net,restrict=on,guestfwd=tcp:{TARGET_ADDRESS}:{port}"
            f"-cmd:busybox nc {address} {port}"], is_nvme_host=True)
        machines.append(machine)
        machine.connect(COMMAND_TIMEOUT_SECONDS)
        machine.read_result()
        machine.run(" && ".join(f"insmod /modules/{module}.ko" for module in NVME_MODULES))
        machine.run("ip address add 10.0.2.15/24 dev eth0 && ip link set eth0 up")
        machine.run("/sbin/" + export["connect_command"].replace(address, TARGET_ADDRESS))
        machine.run(f"until [ -e {DEVICE} ]; do sleep 0.1; done")
        return machine

    yield start_machine
    for machine in machines:
        machine.process.kill()
        machine.process.wait()


def count_reconnects(host):
    return host.run("dmesg").count("reconnected")


def check_device(host, export):
    assert host.run(f"cat {SYSFS_DIRECTORY}/uuid") == export["namespace_uuid"]
    assert host.run("cat /sys/class/nvme/nvme0/queue_count") == "3"
    # The gateway admits a socket that has an inode and belongs to root.
    sockets = [line.split() for line in host.run("cat /proc/net/tcp").splitlines()[1:]]
    assert [(fields[7], fields[9] != "0") for fields in sockets] == [("0", True)] * 3
    for command in ["id-ctrl", "id-ns", "smart-log", "error-log", "flush"]:
        host.run(f"/sbin/nvme {command} {DEVICE}")


def check_deallocation(cluster, host):
    host.run(f"head -c 3145728 /dev/urandom >/tmp/data && dd if=/tmp/data of={DEVICE} bs=1M "
             "oflag=direct status=none")
    host.run(f"blkdiscard -o 512 -l 1048576 {DEVICE}")
    host.run(f"/sbin/nvme write-zeroes {DEVICE} --start-block 4097 --block-count 2046")
    host.run("dd if=/dev/zero of=/tmp/data bs=512 seek=1 count=2048 conv=notrunc status=none")
    host.run("dd if=/dev/zero of=/tmp/data bs=512 seek=4097 count=2047 conv=notrunc status=none")
    host.run(f"dd if={DEVICE} bs=1M count=3 iflag=direct status=none | cmp - /tmp/data")
    wait_until(lambda: 0 < cluster.run_json("volume", "show", "v")["used_bytes"] < 2 * MIB,
               "the cleared ranges are freed")


def check_growth(cluster, host):
    reconnect_count = count_reconnects(host)
    cluster.run("volume", "resize", "v", "128M")
    host.run(f"until [ $(cat {SYSFS_DIRECTORY}/size) = 262144 ]; do sleep 0.1; done")
    host.run(f"dd if=/tmp/data of={DEVICE} bs=1M seek=125 oflag=direct status=none")
    assert count_reconnects(host) == reconnect_count


def interrupt_readahead(cluster, host):
    """The kernel does not resend a readahead, but its reader must see no error."""
    cluster.pause("gateway-1")
    host.run(f"(dd if={DEVICE} bs=1M skip=125 status=none | cmp - /tmp/data) >/tmp/result 2>&1 &")
    host.run("until awk '$1 > 0' /sys/block/nvme0c0n1/inflight | grep -q .; do sleep 0.1; done")
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    assert host.run("wait; cat /tmp/result") == ""


def stall_volume(cluster, host):
    """Stops every server for STALL_SECONDS, and until the kernel has abandoned a request."""
    def count_timeouts():
        return len(re.findall(r"nvme0: .*timeout", host.run("dmesg")))

    servers = [node["id"] for node in cluster.ps("storage") if node["pid"]]
    timeout_count = count_timeouts()
    cluster.pause(*servers)
    time.sleep(STALL_SECONDS)
    wait_until(lambda: count_timeouts() > timeout_count, "the kernel has timed out a request")
    cluster.resume(*servers)


def run_faults(cluster, host):
    start_file_writer(host, DEVICE)
    host.run(f"(until [ -e /tmp/stop ]; do {FIO_COMMAND} >/tmp/fio.out 2>&1 || cat /tmp/fio.out; "
             "echo >>/tmp/fio.runs; done) >/tmp/fio.errors &")
    host.run("until [ -e /mnt/verify.1.0 ]; do sleep 0.1; done")
    reconnect_count = count_reconnects(host)
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    wait_for_writes(host)
    assert count_reconnects(host) > reconnect_count
    cluster.kill(cluster.get_chain("v")[0])
    wait_for_writes(host)
    stall_volume(cluster, host)
    wait_for_writes(host)


def hand_over_volume(cluster, source, target):
    """The target has read the device while the source was writing."""
    wait_for_writes(source)
    check_files(source, DEVICE)
    assert source.run("cat /tmp/fio.errors") == ""
    assert int(source.run("wc -l </tmp/fio.runs")) > 0
    assert cluster.get_metric("gateway-1", "gateway_errors_total") == 0
    checksums = source.run("cat /tmp/*.md5")

    target.run(f"blockdev --flushbufs {DEVICE} && mount -t ext4 {DEVICE} /mnt")
    assert sorted(target.run("md5sum /mnt/file*").splitlines()) == sorted(checksums.splitlines())
    target.run(f"{FIO_COMMAND} --verify_only")
    target.run("echo moved >/mnt/note && sync")
    source.run(f"! dd if=/dev/zero of={DEVICE} bs=1M count=1 oflag=direct")
    source.run("/sbin/nvme disconnect --device nvme0")
    cluster.run("nvme", "delete", "v", "source")
    target.run(FIO_COMMAND)
    target.run(f"umount /mnt && mount -t ext4 {DEVICE} /mnt")
    assert target.run("cat /mnt/note && umount /mnt") == "moved"


def test_linux_host_survives_faults_and_hands_its_volume_over(make_cluster, start_host,
                                                              work_directory):
    cluster = make_cluster(gateways=2, capacity="256M")
    nbd_uri = cluster.create_volume("v", "96M")
    export = cluster.run_json("nvme", "create", "v", "source", "--gateway", "gateway-1",
                              "--host-nqn", "nqn.2026-01.internal.catena:source")
    source = start_host(export)
    check_device(source, export)
    check_deallocation(cluster, source)
    check_growth(cluster, source)
    interrupt_readahead(cluster, source)
    run_faults(cluster, source)
    target = start_host(
        cluster.run_json("nvme", "create", "v", "target", "--gateway", "gateway-2", "--handover"))
    hand_over_volume(cluster, source, target)
    check_image(nbd_uri, work_directory / "disk.img")
