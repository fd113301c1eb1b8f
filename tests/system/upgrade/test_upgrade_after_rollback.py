"""Replicas that return after the upgrade with writes that `volume confirm` discarded before it."""
import subprocess
import time

import nbd
import pytest

from harness import (BLOCK_SIZE, CATENA_BINARY, COMMAND_TIMEOUT, HEAL_TIMEOUT,
                     require_condition, wait_until)

CHECKED_BLOCK_COUNT = 256
EXPECTED_CHARACTERS = ("C" * 80 + "A" * 20).ljust(CHECKED_BLOCK_COUNT, ".")
FIXTURE_EPOCH = 1_000_002


def copy_store(source_path, destination_path):
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True,
                   timeout=COMMAND_TIMEOUT)


def read_characters(cluster):
    """Returns the first byte of each block of volume v, read by a new client."""
    try:
        client = cluster.connect_client("v", "gateway-2")
    except nbd.Error:  # The chain has not answered.
        return None
    data = client.read_data(0, CHECKED_BLOCK_COUNT)
    client.close_connection()
    return data and data[::BLOCK_SIZE].replace(b"\0", b".").decode()


def discard_writes(cluster):
    """Continues volume v from an old disk of its head."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    client = cluster.connect_client("v")
    head, *other_members = cluster.get_chain("v")
    old_store_path = cluster.directory / "old-store"
    client.write_blocks("A", 0, 100)
    time.sleep(1.5)  # An idle store confirms its last log group.
    copy_store(cluster.get_store_path(head), old_store_path)
    client.write_blocks("B", 200, 50)
    time.sleep(1.5)
    cluster.kill(head, *other_members)
    copy_store(old_store_path, cluster.get_store_path(head))
    cluster.start(head)
    time.sleep(3)  # The config service detects the loss of the two other members.
    options = ["--accept-loss"] if cluster.binary == CATENA_BINARY else []
    require_condition(
        wait_until(lambda: cluster.try_command("volume", "confirm", "v", head, *options),
                   HEAL_TIMEOUT, 1), f"`volume confirm` was refused: {cluster.explain_volume('v')}")
    client.handle.shutdown()  # It saw the discarded writes, so the process needs a new client.
    client = cluster.connect_client("v", "gateway-2")
    client.write_blocks("C", 0, 80)
    client.close_connection()
    characters = read_characters(cluster)
    require_condition(characters == EXPECTED_CHARACTERS, f"read {characters}")


def assert_discarded_writes_are_absent(cluster):
    time.sleep(3)  # Returning replicas may still change position in the chain.
    assert read_characters(cluster) == EXPECTED_CHARACTERS
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert read_characters(cluster) == EXPECTED_CHARACTERS


def test_discarded_writes_stay_discarded_after_upgrade(empty_cluster):
    """Version 0.1.0 records no rollback, so a retained replica that is ahead of the change that
    dropped it must not catch up as if it were only behind."""
    empty_cluster.start_from_fixture("discarded-writes")
    require_condition(empty_cluster.wait_for_health(), "not healthy after the upgrade")
    assert_discarded_writes_are_absent(empty_cluster)


def test_discarded_writes_stay_discarded_after_restart(start_cluster):
    # The head must stay in the chain during the writes, even if the machine stalls.
    cluster = start_cluster(server_count=4, settings=["failure_timeout=10s"])
    discard_writes(cluster)
    cluster.restart_with_binary(CATENA_BINARY)  # This also starts the two other members.
    assert_discarded_writes_are_absent(cluster)


def start_waiting_client(cluster):
    cluster.start_qemu(cluster.get_qemu_arguments("v"), timeout=0, repeats_open=True)


def run_advised_confirmation(cluster, is_member):
    """Runs it only for a member of the chain, or only for another server."""
    command = cluster.run_json("volume", "explain", "v")["command"].split()[1:]
    return (command[:2] == ["volume", "confirm"]
            and (command[3] in cluster.get_chain("v")) == is_member
            and cluster.try_command(*command))


@pytest.fixture
def cluster_without_full_member(empty_cluster):
    """The confirmed member lost its disk before it had been copied."""
    empty_cluster.start_from_fixture("discarded-writes-without-full-member")
    require_condition(wait_until(lambda: empty_cluster.run_process(
        "recovery", "resume").returncode == 0, HEAL_TIMEOUT), "no config leader")
    return empty_cluster


def test_confirmation_of_a_replica_succeeds_only_if_the_volume_resumes(cluster_without_full_member):
    """Depending on the placement, a restarted partial member needs a confirmation too."""
    cluster = cluster_without_full_member

    def get_advised_command():
        return cluster.run_json("volume", "explain", "v")["command"].split()[1:]

    require_condition(wait_until(lambda: get_advised_command()[:2] == ["volume", "confirm"],
                                 HEAL_TIMEOUT), cluster.explain_volume("v"))
    command = get_advised_command()
    require_condition(command[3] not in cluster.get_chain("v"), f"a member is advised: {command}")
    result = cluster.run_process(*command)
    assert "Data loss" in cluster.run_command("volume", "show", "v")
    if result.returncode != 0:
        assert "is confirmed, but volume v has not resumed" in result.stderr
        # Only a waiting request keeps the leader asking for a confirmation of the member.
        start_waiting_client(cluster)
        assert wait_until(lambda: get_advised_command()[:2] == ["volume", "confirm"], HEAL_TIMEOUT)
        command = get_advised_command()
        assert command[3] in cluster.get_chain("v")
        assert cluster.try_command(*command), cluster.explain_volume("v")
    characters = read_characters(cluster)
    assert characters is not None and characters[80:100] == "A" * 20


def test_discarded_writes_stay_discarded_without_a_full_member(cluster_without_full_member):
    cluster = cluster_without_full_member

    # Only a waiting request makes the leader ask for a confirmation of the partial member.
    start_waiting_client(cluster)

    def try_resume_chain():
        run_advised_confirmation(cluster, is_member=True)
        return cluster.run_json("volume", "show", "v")["epoch"] > FIXTURE_EPOCH

    require_condition(wait_until(try_resume_chain, HEAL_TIMEOUT), cluster.explain_volume("v"))
    cluster.wait_for_health(10)
    assert read_characters(cluster) in (EXPECTED_CHARACTERS, None)

    assert run_advised_confirmation(cluster, is_member=False)
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert read_characters(cluster)[80:100] == "A" * 20
