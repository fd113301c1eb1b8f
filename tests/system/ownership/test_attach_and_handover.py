"""`volume attach` and `volume handover`."""
import pytest

from harness import IO_TIMEOUT
from ownership_support import (assert_only_owner_writes, assert_outdated, assert_owner_unaffected,
                               assert_write_refused, create_volume, restart_gateway, start_reader,
                               start_writer, take_over_volume, wait_for_owner, wait_until_attached,
                               wait_until_held)


@pytest.fixture
def owner(cluster):
    create_volume(cluster)
    return start_writer(cluster, "N")


def hand_over(cluster, gateway="gateway-2"):
    cluster.run_command("volume", "handover", "v", gateway)


@pytest.mark.parametrize("is_connected", [True, False])
def test_attach_to_the_gateway_of_the_owner_changes_nothing(cluster, owner, is_connected):
    newer_vm = start_reader(cluster)
    target = cluster.start_vm("v", "gateway-2")
    if not is_connected:
        restart_gateway(cluster)
    for _ in range(2):
        cluster.run_command("volume", "attach", "v", "gateway-1")
    assert_only_owner_writes(newer_vm, owner)
    owner.quit_process()
    assert_owner_unaffected(target)


def test_attach_outdates_every_earlier_client(cluster, owner):
    machines = [owner, start_reader(cluster), start_reader(cluster, gateway="gateway-2"),
                cluster.start_vm("v", "gateway-2")]
    cluster.run_command("volume", "attach", "v", "gateway-2")
    for machine in machines:
        assert_outdated(machine)
    wait_for_owner(cluster, None)
    assert_owner_unaffected(cluster.start_vm("v", "gateway-2"))


def test_attach_fails_a_held_write(cluster, owner):
    second_vm = start_reader(cluster, gateway="gateway-2")
    second_vm.start_write("X")
    wait_until_held(cluster, "gateway-2")
    cluster.run_command("volume", "attach", "v", "gateway-2")
    assert_write_refused(second_vm)


def test_attach_revives_no_outdated_client(cluster, owner):
    second_vm = take_over_volume(cluster, "B")
    cluster.run_command("volume", "attach", "v", "gateway-1")
    for machine in (owner, second_vm):
        assert_outdated(machine)
    assert_owner_unaffected(cluster.start_vm("v"), "B")


def test_attach_that_a_gateway_missed_stops_no_later_vm(cluster, owner):
    cluster.pause("gateway-1")
    take_over_volume(cluster).quit_process()
    restart_gateway(cluster)
    later_vm = start_writer(cluster, "N")
    config_nodes = cluster.get_node_ids("config")
    cluster.kill(cluster.get_chain("v")[0], *config_nodes)
    cluster.start(*config_nodes)
    assert_outdated(owner)
    assert_owner_unaffected(later_vm)


def test_attach_ends_the_attachment_of_a_lost_host(cluster, owner):
    wait_until_attached(cluster, "gateway-1")
    cluster.kill("gateway-1")
    cluster.run_command("volume", "attach", "v", "gateway-2")
    wait_until_attached(cluster)
    cluster.run_command("volume", "delete", "v")


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_handover_lets_a_target_that_has_read_take_the_volume(cluster, owner, gateway):
    older_reader, target = (start_reader(cluster, gateway=gateway) for _ in range(2))
    hand_over(cluster, gateway)
    later_reader = start_reader(cluster, gateway=gateway)
    assert_owner_unaffected(owner)
    for machine in (older_reader, later_reader):
        assert_outdated(machine)
    assert_owner_unaffected(target)
    assert_outdated(owner)
    wait_for_owner(cluster, target)


def test_handover_outlasts_restarts(cluster):
    create_volume(cluster)
    owner = start_writer(cluster, "N", gateway="gateway-2")
    target = start_reader(cluster)
    hand_over(cluster, "gateway-1")
    cluster.kill()
    cluster.up()
    assert_owner_unaffected(owner)
    assert_owner_unaffected(target)


def test_handover_resumes_an_outdated_vm_once(cluster, owner):
    second_vm = take_over_volume(cluster)
    assert_outdated(owner)
    hand_over(cluster, "gateway-1")
    assert_owner_unaffected(owner)
    assert_outdated(second_vm)
    take_over_volume(cluster).quit_process()
    assert_outdated(owner)


def test_handover_releases_a_held_write(cluster, owner):
    target = start_reader(cluster, gateway="gateway-2")
    target.start_write("T")
    wait_until_held(cluster, "gateway-2")
    hand_over(cluster)
    assert target.wait_for_write(IO_TIMEOUT), target.output
    assert_outdated(owner)


@pytest.mark.parametrize("event", ["third_writer", "attach", "other_handover"])
def test_handover_ends(cluster, owner, event):
    target = start_reader(cluster, gateway="gateway-2")
    hand_over(cluster)
    if event == "third_writer":
        owner.quit_process()
        start_writer(cluster, "B").quit_process()
    elif event == "attach":
        cluster.run_command("volume", "attach", "v", "gateway-2")
    else:
        other_target = start_reader(cluster)
        hand_over(cluster, "gateway-1")
        assert_owner_unaffected(other_target)
    assert_outdated(target)


def test_handover_does_not_pass_to_the_next_client(cluster, owner):
    target = start_reader(cluster, gateway="gateway-2")
    hand_over(cluster)
    target.kill_process()
    assert_only_owner_writes(start_reader(cluster, gateway="gateway-2"), owner)


def test_handover_passes_over_a_client_that_has_exited(cluster, owner):
    take_over_volume(cluster).quit_process()
    dead_reader = start_reader(cluster)
    cluster.kill("gateway-1")
    dead_reader.kill_process()
    restart_gateway(cluster)
    hand_over(cluster, "gateway-1")
    assert_owner_unaffected(owner)


@pytest.mark.parametrize("gateway", ["gateway-2", "gateway-9"])
def test_handover_needs_a_client_on_the_gateway(cluster, owner, gateway):
    assert gateway in cluster.run_failing("volume", "handover", "v", gateway)
    assert_only_owner_writes(start_reader(cluster, gateway="gateway-2"), owner)
