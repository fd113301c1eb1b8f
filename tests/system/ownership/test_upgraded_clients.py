"""The clients of version 0.2.1 keep their rights at each step of the upgrade."""
import pytest

from harness import CATENA_0_2_1_BINARY
from ownership_support import (assert_only_owner_writes, assert_outdated, assert_owner_unaffected,
                               create_volume, get_arguments, restart_gateway, start_reader,
                               start_writer, upgrade_nodes, wait_for_format_3, wait_for_owner,
                               wait_until_attached)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(binary=CATENA_0_2_1_BINARY)
    create_volume(cluster)
    return cluster


def upgrade_cluster(cluster):
    list(upgrade_nodes(cluster))
    wait_for_format_3(cluster)


@pytest.mark.parametrize("is_idle", [True, False], ids=["idle", "busy"])
@pytest.mark.parametrize("is_pinned", [True, False], ids=["pinned", "plain"])
@pytest.mark.parametrize("listener", ["unix", "tcp"])
def test_writer_becomes_the_owner_and_fenced_clients_are_outdated(cluster, listener, is_pinned,
                                                                  is_idle):
    fenced_machines = [start_writer(cluster, "O", listener, gateway, is_pinned=is_pinned)
                       for gateway in ("gateway-1", "gateway-2")]
    writer = start_writer(cluster, "N", listener, is_pinned=is_pinned)
    for _ in upgrade_nodes(cluster):
        if not is_idle:
            start_reader(cluster, listener).quit_process()
            for machine in fenced_machines:
                assert_outdated(machine)
            assert_owner_unaffected(writer)
    wait_for_format_3(cluster)
    wait_for_owner(cluster, writer)
    assert_only_owner_writes(start_reader(cluster, gateway="gateway-2"), writer)
    writer.quit_process()
    for machine in fenced_machines:
        assert_outdated(machine)
    assert_owner_unaffected(cluster.start_vm("v"))


def test_migration_target_of_the_previous_version_writes_after_the_upgrade(cluster):
    source = start_writer(cluster, "O")
    target = cluster.start_vm("v", "gateway-2")
    upgrade_cluster(cluster)
    source.write_block("N")
    source.quit_process()
    assert_owner_unaffected(target)


@pytest.mark.parametrize("role", ["gateway", "storage"])
def test_vm_that_starts_during_the_upgrade_becomes_the_owner(cluster, role):
    old_vm = start_writer(cluster, "O")
    for upgraded_role in upgrade_nodes(cluster):
        if upgraded_role == role:
            new_vm = start_writer(cluster, "N", gateway="gateway-2")
            assert_outdated(old_vm)
    wait_for_format_3(cluster)
    assert_owner_unaffected(new_vm)
    wait_for_owner(cluster, new_vm)
    new_vm.quit_process()
    assert_outdated(old_vm)


@pytest.mark.parametrize("has_successor", [True, False])
def test_remote_vm_never_writes_after_the_upgrade(cluster, has_successor):
    remote_vm = start_writer(cluster, "N", "remote_tls", export=cluster.get_pinned_name("v"))
    if has_successor:
        start_writer(cluster, "N", gateway="gateway-2").quit_process()
    for _ in upgrade_nodes(cluster):
        assert_outdated(remote_vm)
    wait_for_format_3(cluster)
    assert_outdated(remote_vm)
    assert_owner_unaffected(cluster.start_qemu(get_arguments(cluster, "local_tls")))


@pytest.mark.parametrize("ending", ["quit", "killed", "killed_unseen"])
def test_writer_that_has_ended_owns_nothing_after_the_upgrade(cluster, ending):
    machine = start_writer(cluster, "N")
    if ending == "quit":
        machine.quit_process()
    elif ending == "killed_unseen":
        cluster.kill("gateway-1")
    machine.kill_process()
    upgrade_cluster(cluster)
    wait_until_attached(cluster)
    assert_owner_unaffected(cluster.start_vm("v", "gateway-2"))


def test_vm_reads_its_read_only_volume_after_the_upgrade(cluster):
    """With an export that is described as read-only, QEMU would reconnect without end."""
    machine = start_writer(cluster, "N", is_pinned=False)
    cluster.run_command("volume", "update", "v", "--read-only")
    upgrade_cluster(cluster)
    for _ in range(2):
        assert machine.read_character() == "N"
        restart_gateway(cluster)
