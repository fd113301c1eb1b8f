"""Members that return on old disk images roll a volume back only after --accept-loss."""
import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness import CONFIG_NODES, HEAL_TIMEOUT, HELD_REQUEST_TIMEOUT, require_condition, wait_until
from metadata_support import (fill_volume, get_status, has_problem, read_characters, require_status,
                              wait_for_stamps)

BLOCK_COUNT = 16


def copy_store(source_path, destination_path):
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True)


def read_first_character(cluster):
    """Returns the first byte of volume v, or None if a new client's read fails or is held."""
    machine = cluster.try_start_vm("v")
    character = machine and machine.read_character(HELD_REQUEST_TIMEOUT)
    if machine:
        machine.process.kill()
    return character


def write_two_versions(cluster, has_config_outage=False):
    """Writes "A", saves an image of each member's store, and writes "B". Returns the chain."""
    cluster.run_command("volume", "create", "v", "--size", "4M")
    chain = cluster.get_chain("v")
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, BLOCK_COUNT)
    if has_config_outage:
        wait_for_stamps(cluster)
        cluster.kill(*CONFIG_NODES)
    time.sleep(1.5)  # An idle store confirms its last log group.
    for server in chain:
        copy_store(cluster.get_store_path(server), cluster.directory / f"old-{server}")
    client.write_blocks("B", 0, BLOCK_COUNT)
    client.close_connection()
    if not has_config_outage:
        wait_for_stamps(cluster)
    return chain


def restore_old_image(cluster, server):
    copy_store(cluster.directory / f"old-{server}", cluster.get_store_path(server))


def describe_outcome(cluster, servers):
    lines = [line for server in servers for line in open(cluster.get_node(server)["log_file"])
             if "emptied" in line]
    return ("".join(lines) + cluster.run_process("volume", "show", "v").stdout +
            cluster.run_process("status").stdout)


def resume_process(process_id):
    with contextlib.suppress(ProcessLookupError):
        os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize("third_member, old_disk_count",
                         [("restarted", 2), ("paused", 2), ("restarted", 1), ("paused", 1)],
                         ids=["restarted", "paused", "control_restarted", "control_paused"])
def test_two_old_disks_do_not_discard_the_current_replica(cluster, third_member, old_disk_count):
    """Two restarted witnesses must wait for the third member."""
    *returning_members, current_member = chain = write_two_versions(cluster)
    process_id = cluster.get_node(current_member)["pid"]
    if third_member == "paused":
        cluster.exit_stack.callback(resume_process, process_id)
        os.kill(process_id, signal.SIGSTOP)
    cluster.kill(*(returning_members if third_member == "paused" else chain))
    for server in returning_members[:old_disk_count]:
        restore_old_image(cluster, server)
    cluster.start(*returning_members)
    early_character = read_first_character(cluster)
    if third_member == "paused":
        resume_process(process_id)
    else:
        cluster.start(current_member)
    cluster.wait_for_health(30)
    final_character = read_first_character(cluster)
    assert early_character in ("B", None) and final_character == "B", (
        f"early_character={early_character} final_character={final_character}, expected B\n" +
        describe_outcome(cluster, chain))


def lose_power(cluster, chain, old_members):
    """Restores the images of `old_members`. Afterwards no process remembers the later writes."""
    cluster.kill(*CONFIG_NODES, *chain, "gateway-1", "gateway-2")
    for server in old_members:
        restore_old_image(cluster, server)
    cluster.start(*CONFIG_NODES, "gateway-1", "gateway-2")


def wait_for_advice(cluster, text):
    assert wait_until(lambda: text in cluster.run_process("volume", "explain", "v").stdout,
                      HEAL_TIMEOUT), cluster.explain_volume("v")


@pytest.mark.parametrize("case", ["old_disks", "control"])
def test_two_old_disks_beside_a_blank_one_are_not_accepted_automatically(cluster, case):
    *old_members, blank_member = chain = write_two_versions(cluster)
    lose_power(cluster, chain, old_members if case != "control" else [])
    shutil.rmtree(cluster.get_store_path(blank_member).parent)
    cluster.start(*chain)
    cluster.wait_for_health(30 if case == "control" else 10)
    assert read_first_character(cluster) == ("B" if case == "control" else None)
    if case != "control":
        assert "volume confirm" in cluster.explain_volume("v")


def test_three_old_disks_wait_for_an_original_one(cluster):
    chain = write_two_versions(cluster)
    copy_store(cluster.get_store_path(chain[0]), cluster.directory / "original")
    lose_power(cluster, chain, chain)
    cluster.start(*chain)
    wait_for_advice(cluster, "old copies")
    assert read_first_character(cluster) is None
    assert "--accept-loss" in cluster.run_process("volume", "confirm", "v", chain[0]).stderr

    cluster.kill(chain[0])
    copy_store(cluster.directory / "original", cluster.get_store_path(chain[0]))
    cluster.start(chain[0])
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert read_first_character(cluster) == "B"
    assert cluster.run_json("volume", "show", "v")["data_loss"] == ""


@pytest.mark.parametrize("blank_disk_count", [0, 1], ids=["three_old", "two_old_one_blank"])
def test_old_disks_in_the_window_lose_writes_and_a_current_disk_reports_it(cluster,
                                                                           blank_disk_count):
    """The first case of "What no system can prevent" in docs/guarantees.md. The images and "B" date
    from a config outage, so no stamp separates them, and the gateways restart."""
    *_, returning_member = chain = write_two_versions(cluster, has_config_outage=True)
    cluster.kill(*chain, "gateway-1", "gateway-2")
    copy_store(cluster.get_store_path(returning_member), cluster.directory / "original")
    for server in chain:
        restore_old_image(cluster, server)
    if blank_disk_count:
        shutil.rmtree(cluster.get_store_path(returning_member).parent)
    cluster.start(*CONFIG_NODES, *chain, "gateway-1", "gateway-2")
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert read_first_character(cluster) == "A"
    assert cluster.run_json("volume", "show", "v")["data_loss"] == ""

    cluster.kill(returning_member)
    copy_store(cluster.directory / "original", cluster.get_store_path(returning_member))
    cluster.start(returning_member)
    assert wait_until(lambda: cluster.run_json("volume", "show", "v")["data_loss"],
                      30), describe_outcome(cluster, chain)
    assert read_first_character(cluster) == "A"


@pytest.mark.parametrize("decision", ["confirm", "salvage"])
def test_skipped_replica_with_lost_writes_is_preserved_for_the_operator(cluster, decision):
    """The two other members run on images from the window, so nothing shows that they lack "B"."""
    *old_members, skipped_member = chain = write_two_versions(cluster, has_config_outage=True)
    cluster.kill(*chain, "gateway-1", "gateway-2")
    for server in old_members:
        restore_old_image(cluster, server)
    cluster.start(*CONFIG_NODES, *old_members, "gateway-1", "gateway-2")
    wait_for_advice(cluster, f"server skip {skipped_member}")
    cluster.run_command("server", "skip", skipped_member)
    assert read_characters(cluster, "v") == "A" * BLOCK_COUNT
    fill_volume(cluster, "v", "C")

    cluster.start(skipped_member)
    require_status(cluster, lambda status: has_problem(status, "replica_preserved"),
                   "the replica is preserved")
    assert read_characters(cluster, "v") == "C" * BLOCK_COUNT
    assert not cluster.try_command("volume", "salvage", "v", "--server", old_members[0])
    if decision == "confirm":
        cluster.run_command("volume", "confirm", "v", old_members[0], "--accept-loss")
    else:
        cluster.run_command("volume", "salvage", "v", "--server", skipped_member, "--accept-loss",
                            "--force")
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert read_characters(cluster, "v") == ("C" if decision == "confirm" else "B") * BLOCK_COUNT
    assert not has_problem(get_status(cluster), "replica_preserved")


@pytest.mark.parametrize("are_disks_old", [True, False], ids=["old_disks", "control"])
def test_removal_of_the_missing_member_needs_fresh_disks_or_an_accepted_loss(start_cluster,
                                                                             are_disks_old):
    cluster = start_cluster(server_count=4)
    *witnesses, missing_member = chain = write_two_versions(cluster)
    running_vm = cluster.start_vm("v")
    assert running_vm.read_character() == "B"
    wait_for_stamps(cluster)
    lose_power(cluster, chain, witnesses if are_disks_old else [])
    cluster.start(*witnesses)
    wait_for_advice(cluster, "old copies" if are_disks_old else f"server skip {missing_member}")
    require_status(cluster, lambda status: status["servers"]["up"] == 3, "the witnesses are up")
    assert cluster.try_command("server", "remove", missing_member) != are_disks_old
    if are_disks_old:
        cluster.run_command("server", "remove", missing_member, "--accept-loss")
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert running_vm.read_character() == (None if are_disks_old else "B")
    assert ("Input/output error" in running_vm.output) == are_disks_old
    assert read_first_character(cluster) == ("A" if are_disks_old else "B")
    assert bool(cluster.run_json("volume", "show", "v")["data_loss"]) == are_disks_old


@pytest.mark.parametrize("old_disk_count", [2, 3])
def test_running_gateway_reveals_old_disks(cluster, old_disk_count):
    """Only the gateway knows of the last writes. A member without an old disk has a blank one."""
    cluster.run_command("volume", "create", "v", "--size", "4M")
    running_client = cluster.connect_client("v")
    running_client.write_blocks("A", 0, BLOCK_COUNT)
    chain = cluster.get_chain("v")
    time.sleep(1.5)  # An idle store confirms its last log group.
    for server in chain:
        copy_store(cluster.get_store_path(server), cluster.directory / f"old-{server}")
    cluster.kill(*CONFIG_NODES)
    running_client.write_blocks("B", 0, BLOCK_COUNT)
    cluster.kill(*chain)
    for server in chain[:old_disk_count]:
        restore_old_image(cluster, server)
    for server in chain[old_disk_count:]:
        shutil.rmtree(cluster.get_store_path(server).parent)
    cluster.start(*chain, *CONFIG_NODES)
    assert wait_until(lambda: "lack acknowledged writes" in
                      cluster.run_process("volume", "explain", "v").stdout, 30)
    assert read_first_character(cluster) is None


@pytest.mark.parametrize("peer_state", ["blank", "failed", "removed", "control_down"])
def test_lone_old_disk_is_not_accepted_automatically(start_cluster, peer_state):
    """The peers are blank, cannot read their stores for one start, or are removed. The volume must
    stall. The stores of failed peers are intact, so "B" must be readable after their next start."""
    cluster = start_cluster(server_count=5)
    witness, *peers = chain = write_two_versions(cluster)
    cluster.kill(*chain)
    restore_old_image(cluster, witness)
    store_size = cluster.get_store_path(witness).stat().st_size
    if peer_state == "blank":
        for server in peers:
            shutil.rmtree(cluster.get_store_path(server).parent)
        cluster.start(*peers)
    elif peer_state == "failed":
        for server in peers:  # The device presents only half of its size.
            copy_store(cluster.get_store_path(server), cluster.directory / f"intact-{server}")
            os.truncate(cluster.get_store_path(server), store_size // 2)
        cluster.run_process("dev", "start", "--dir", cluster.directory, *peers)
        require_condition(
            wait_until(lambda: cluster.run_json("status")["servers"]["disk_failed"] == 2, 15),
            "the peers do not report failed disks")
    cluster.start(witness)
    if peer_state == "removed":
        time.sleep(2)
        for server in peers:
            if not cluster.try_command("server", "remove", server):  # Without --force.
                return
    early_character = read_first_character(cluster)

    final_character = "B"
    if peer_state in ("failed", "control_down"):
        if peer_state == "failed":
            cluster.kill(*peers)
            for server in peers:
                copy_store(cluster.directory / f"intact-{server}", cluster.get_store_path(server))
        cluster.start(*peers)
        cluster.wait_for_health(30)
        final_character = read_first_character(cluster)
    assert early_character in ("B", None) and final_character == "B", (
        f"early_character={early_character} final_character={final_character}, expected B\n" +
        describe_outcome(cluster, chain))
