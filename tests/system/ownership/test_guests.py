"""Linux guests with ext4 and the default arguments keep their files, with no Catena command."""
import json

import pytest

from cluster import run_program, wait_until
from guest_files import check_files, start_file_writer, verify_file_system, wait_for_writes
from guest_image import get_kernel
from harness import CATENA_BINARY, CATENA_0_2_1_BINARY, CONFIG_NODES
from ownership_support import (get_arguments, get_socket_uri, isolate_gateway, restart_gateway,
                               upgrade_nodes, wait_for_format_3, wait_for_owner, wait_until_held)
from packet_filter import end_partition

MOUNT_COMMAND = "mount -t ext4 /dev/vda /mnt"


@pytest.fixture(scope="module", autouse=True)
def kernel():
    """Its download must precede the private network."""
    get_kernel()


@pytest.fixture
def cluster(start_cluster, request):
    cluster = start_cluster(capacity="256M", binary=getattr(request, "param", CATENA_BINARY))
    cluster.run_command("volume", "create", "v", "--size", "128M")
    return cluster


def wait_until_paused(guest):
    wait_until(lambda: guest.call_monitor("query-status")["status"] == "io-error",
               "an I/O error has paused the guest")


def write_synced_files(guest, prefix):
    """Returns the output of md5sum. The file system stays mounted, with a journal to replay."""
    guest.run(f"for index in 1 2 3 4 5 6 7 8; do dd if=/dev/urandom of=/mnt/{prefix}$index "
              "bs=20k count=$index conv=fsync status=none; done")
    return guest.run("md5sum /mnt/*[0-9]")


def start_guest_with_files(cluster, start_guest):
    guest = start_guest(get_arguments(cluster))
    guest.run(f"/sbin/mkfs.ext4 -q /dev/vda && {MOUNT_COMMAND}")
    return guest, write_synced_files(guest, "first")


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
@pytest.mark.parametrize("mount_options", ["rw", "ro"], ids=["second_start", "rescue_guest"])
def test_second_guest_pauses_beside_a_busy_one(cluster, start_guest, gateway, mount_options):
    """Even a read-only mount replays the journal."""
    guest = start_guest(get_arguments(cluster))
    start_file_writer(guest)
    second_guest = start_guest(get_arguments(cluster, gateway=gateway))
    second_guest.start_command(f"{MOUNT_COMMAND} -o {mount_options}")
    wait_until_paused(second_guest)
    wait_for_writes(guest)
    verify_file_system(guest, get_socket_uri(cluster))


def test_second_guest_waits_beside_an_idle_one(cluster, start_guest):
    guest, _ = start_guest_with_files(cluster, start_guest)
    guest.run("sync")
    second_guest = start_guest(get_arguments(cluster, gateway="gateway-2"))
    second_guest.start_command(MOUNT_COMMAND)
    # The idle guest's own background writes may end the wait.
    wait_until(lambda: cluster.get_metric("gateway-2", "gateway_held_clients")
               or not second_guest.call_monitor("query-status")["running"], "the mount waits")
    checksums = write_synced_files(guest, "second")
    wait_until_paused(second_guest)
    guest.process.kill()

    second_guest.call_monitor("cont")  # As `virsh resume` does.
    wait_until_paused(second_guest)
    last_guest = start_guest(get_arguments(cluster))
    assert last_guest.run(f"{MOUNT_COMMAND} && md5sum /mnt/*[0-9]") == checksums


def test_killed_guest_restarts_on_either_host(cluster, start_guest):
    guest, checksums = start_guest_with_files(cluster, start_guest)
    for index, gateway in enumerate(["gateway-1", "gateway-2", "gateway-1"]):
        guest.run("dd if=/dev/urandom of=/mnt/unsynced bs=1M count=30 oflag=direct 2>/dev/null &")
        guest.process.kill()
        guest = start_guest(get_arguments(cluster, gateway=gateway))
        assert guest.run(f"{MOUNT_COMMAND} && md5sum /mnt/*[0-9]") == checksums
        checksums = write_synced_files(guest, f"restart{index}-")


def test_guest_of_a_cut_off_host_restarts_on_another(cluster, start_guest):
    old_guest, checksums = start_guest_with_files(cluster, start_guest)
    isolate_gateway(cluster)
    old_guest.start_command("dd if=/dev/zero of=/dev/vda bs=1M count=64 oflag=direct")
    guest = start_guest(get_arguments(cluster, gateway="gateway-2"))
    guest.start_command(f"{MOUNT_COMMAND} && md5sum /mnt/*[0-9]")
    wait_until_held(cluster, "gateway-2")
    assert guest.read_result() == checksums
    end_partition()
    wait_until_paused(old_guest)
    assert guest.run(f"umount /mnt && {MOUNT_COMMAND} && md5sum /mnt/*[0-9]") == checksums


def test_guest_runs_through_a_config_outage_and_gateway_restarts(cluster, start_guest):
    guest = start_guest(get_arguments(cluster))
    start_file_writer(guest)
    cluster.kill(*CONFIG_NODES)
    for end_process in (cluster.kill, cluster.stop):
        wait_for_writes(guest)
        end_process("gateway-1")
        cluster.start("gateway-1")
    wait_for_writes(guest)
    cluster.start(*CONFIG_NODES)
    restart_gateway(cluster)
    wait_for_writes(guest)
    verify_file_system(guest, get_socket_uri(cluster))


@pytest.mark.parametrize("cluster", [CATENA_0_2_1_BINARY], ids=["0.2.1"], indirect=True)
def test_guest_runs_through_the_upgrade_and_then_migrates(cluster, start_guest):
    guest = start_guest(get_arguments(cluster))
    start_file_writer(guest)
    for _ in upgrade_nodes(cluster):
        wait_for_writes(guest)
    wait_for_format_3(cluster)
    wait_for_writes(guest)
    wait_for_owner(cluster, guest)

    second_guest = start_guest(get_arguments(cluster, gateway="gateway-2"))
    second_guest.start_command(MOUNT_COMMAND)
    wait_until_paused(second_guest)
    target = start_guest(get_arguments(cluster, gateway="gateway-2"), is_migration_target=True)
    guest.migrate_to(target)
    wait_for_writes(target)
    verify_file_system(target, get_socket_uri(cluster))


def test_guest_migrates_between_and_within_hosts(cluster, start_guest):
    killed_guest = start_guest(get_arguments(cluster))
    killed_guest.run("echo marker | dd of=/dev/vda conv=fsync status=none")
    cluster.kill("gateway-1")
    killed_guest.process.kill()
    restart_gateway(cluster)
    guest = start_guest(get_arguments(cluster, gateway="gateway-2"))
    start_file_writer(guest)

    for index, gateway in enumerate(["gateway-1", "gateway-1", "gateway-2", "gateway-1"]):
        target = start_guest(get_arguments(cluster, gateway=gateway), is_migration_target=True)
        if index % 2:  # Both the source and the target lose their connections in turn.
            restart_gateway(cluster)
        wait_for_writes(guest)
        guest.migrate_to(target)
        guest = target
        wait_for_writes(guest)
    verify_file_system(guest, get_socket_uri(cluster))


@pytest.mark.parametrize("is_handover_late", [False, True], ids=["before", "after_the_pause"])
def test_guest_with_qcow2_migrates_with_a_handover(cluster, start_guest, is_handover_late):
    """The target reads the image's metadata at its start."""
    def get_qcow2_arguments(gateway):
        arguments = get_arguments(cluster, gateway=gateway)
        options = json.loads(arguments[1])
        arguments[1] = json.dumps(
            {"driver": "qcow2", "node-name": options.pop("node-name"), "file": options})
        return arguments

    run_program("qemu-img", "create", "-f", "qcow2", get_socket_uri(cluster), "64M")
    guest = start_guest(get_qcow2_arguments("gateway-1"))
    start_file_writer(guest)
    target = start_guest(get_qcow2_arguments("gateway-2"), is_migration_target=True)
    if not is_handover_late:
        cluster.run_command("volume", "handover", "v", "gateway-2")
    wait_for_writes(guest)
    guest.migrate_to(target)
    if is_handover_late:
        wait_until_paused(target)
        cluster.run_command("volume", "handover", "v", "gateway-2")
        target.call_monitor("cont")
    wait_for_writes(target)
    check_files(target)
