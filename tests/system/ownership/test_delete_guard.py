"""`volume delete` without --force refuses a volume that a running VM uses."""
import pytest

import harness
from cluster import wait_until
from metadata_support import (rebuild_metadata_store, replace_metadata_store, require_server_count,
                              save_metadata_store)
from ownership_support import (LOCAL_LISTENERS, assert_outdated, assert_owner_unaffected,
                               close_connections, create_volume, get_arguments, restart_gateway,
                               start_reader, start_writer, take_over_volume,
                               wait_for_connection_count, wait_for_owner, wait_until_attached)
from packet_filter import list_hosts, start_partition


def assert_deletion_refused(cluster):
    assert "is attached on gateway-1" in cluster.run_failing("volume", "delete", "v")


@pytest.mark.parametrize("listener", LOCAL_LISTENERS)
def test_volume_stays_attached_until_its_owner_has_exited(cluster, listener):
    create_volume(cluster)
    machine = start_writer(cluster, "N", listener)
    assert_deletion_refused(cluster)
    close_connections(cluster)
    assert_deletion_refused(cluster)
    config_nodes = cluster.get_node_ids("config")
    cluster.kill("gateway-1", *config_nodes)
    cluster.start(*config_nodes)
    assert_deletion_refused(cluster)
    restart_gateway(cluster)
    assert_deletion_refused(cluster)

    cluster.kill("gateway-1")
    machine.kill_process()
    restart_gateway(cluster)
    wait_until_attached(cluster)
    cluster.run_command("volume", "delete", "v")


@pytest.mark.parametrize("event", ["gateway_down", "gateway_restart", "resize"])
def test_volume_stays_attached_to_a_vm_that_has_only_read(cluster, event):
    """The volume is a shared base image, whose other 16 VMs have exited."""
    create_volume(cluster)
    start_writer(cluster, "N").quit_process()
    machine, *other_machines = (start_reader(cluster) for _ in range(17))
    for other_machine in other_machines:
        other_machine.quit_process()
    if event == "resize":
        close_connections(cluster)
    elif event == "gateway_restart":
        restart_gateway(cluster)
    else:
        cluster.kill("gateway-1")
    assert not cluster.try_command("volume", "delete", "v")
    cluster.start("gateway-1")
    assert_owner_unaffected(machine)
    machine.quit_process()
    wait_until(lambda: cluster.try_command("volume", "delete", "v"), "v is detached")


def test_new_leader_keeps_the_volume_of_a_reader_whose_gateway_is_down(cluster):
    create_volume(cluster)
    start_writer(cluster, "N").quit_process()
    start_reader(cluster)
    cluster.kill("gateway-1")
    leader = cluster.run_json("status")["config"]["leader"]
    cluster.kill(leader)
    cluster.start(leader)
    assert not harness.wait_until(lambda: cluster.try_command("volume", "delete", "v"), 60)


def test_rebuilt_store_keeps_the_volume_of_an_earlier_reader_whose_gateway_is_down(cluster):
    """Nothing but the volume's servers remembers that gateway-1 exists."""
    create_volume(cluster)
    start_writer(cluster, "N", gateway="gateway-2").quit_process()
    start_reader(cluster)
    start_reader(cluster, gateway="gateway-2").quit_process()
    cluster.kill("gateway-1")
    replace_metadata_store(cluster, is_restored=False)
    require_server_count(cluster, 3)
    rebuild_metadata_store(cluster)
    wait_until(lambda: "no report from gateway-1" in cluster.run_failing("volume", "delete", "v"),
               "the refusal names gateway-1")


def test_outdated_vm_does_not_hide_the_idle_owner(cluster):
    create_volume(cluster)
    old_vm = start_writer(cluster, "O", gateway="gateway-2")
    owner = take_over_volume(cluster, gateway="gateway-1")
    restart_gateway(cluster)
    assert_outdated(old_vm)
    old_vm.quit_process()
    cluster.kill("gateway-1")
    assert_deletion_refused(cluster)
    cluster.start("gateway-1")
    assert_owner_unaffected(owner)


@pytest.mark.parametrize("is_leader_restarted", [True, False], ids=["new_leader", "same_leader"])
def test_attached_volume_needs_force_during_outage(start_cluster, is_leader_restarted):
    """A new leader that hears neither the gateway nor a member must assume an attachment."""
    cluster = start_cluster(server_count=7)
    create_volume(cluster)
    wait_for_owner(cluster, start_writer(cluster, "A"))
    cluster.kill("gateway-1", *cluster.get_chain("v"))
    if is_leader_restarted:
        leader = cluster.run_json("status")["config"]["leader"]
        cluster.kill(leader)
        cluster.start(leader)
    assert not cluster.try_command("volume", "delete", "v")


def test_volume_needs_force_while_a_gateway_and_its_chain_are_unreachable(start_cluster):
    """A VM can start and write there without the config service."""
    cluster = start_cluster(server_count=6)
    create_volume(cluster)
    arguments, chain = get_arguments(cluster), cluster.get_chain("v")
    cluster.start_qemu(arguments).quit_process()
    wait_until_attached(cluster)
    isolated_hosts = list_hosts(cluster, "gateway-1", *chain)
    other_hosts = set(list_hosts(cluster, "config", "storage", "gateway")) - set(isolated_hosts)
    start_partition(isolated_hosts, other_hosts)
    cluster.start_qemu(arguments).write_block("A")
    require_server_count(cluster, 3)
    wait_until(lambda: any("gateway-1" in problem["nodes"]
                           for problem in cluster.get_status()["problems"]),
               "the leader misses gateway-1")
    assert not cluster.try_command("volume", "delete", "v")


def test_volume_needs_force_while_only_a_restarted_gateway_knows_its_client(start_cluster):
    cluster = start_cluster(server_count=6)
    create_volume(cluster)
    arguments = get_arguments(cluster)
    start_partition(list_hosts(cluster, *cluster.get_chain("v")), list_hosts(cluster, "config"))
    require_server_count(cluster, 3)
    cluster.start_qemu(arguments).write_block("A")
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    assert not cluster.try_command("volume", "delete", "v")


def test_suspended_credential_keeps_its_volume_attached(cluster):
    create_volume(cluster)
    machine = start_writer(cluster, "N", "local_tls")
    save_metadata_store(cluster)
    cluster.run_command("volume", "create", "other", "--size", "8M")
    replace_metadata_store(cluster, is_restored=True)
    require_server_count(cluster, 3)
    rebuild_metadata_store(cluster)
    wait_for_connection_count(cluster, 0)
    assert_deletion_refused(cluster)
    cluster.run_command("credential", "resume", "--all")
    assert_owner_unaffected(machine)
