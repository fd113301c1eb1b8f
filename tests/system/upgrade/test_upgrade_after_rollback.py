"""Replicas that return after the upgrade with writes that `volume confirm` discarded before it."""
import shutil
import subprocess
import time

import pytest

from harness import (BLOCK_SIZE, CATENA_BINARY, CATENA_OLD_BINARY, COMMAND_TIMEOUT, HEAL_TIMEOUT,
                     require_condition, wait_until)

CHECKED_BLOCK_COUNT = 256


def copy_store(source_path, destination_path):
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True,
                   timeout=COMMAND_TIMEOUT)


def read_characters(cluster):
    """Returns the first byte of each block of volume v, read by a new client."""
    client = cluster.connect_client("v")
    data = client.read_data(0, CHECKED_BLOCK_COUNT)
    client.close_connection()
    return data and data[::BLOCK_SIZE].replace(b"\0", b".").decode()


def discard_writes(cluster):
    """Continues volume v from an old disk of its head. Returns that server and the contents."""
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
    require_condition(wait_until(lambda: cluster.try_command("volume", "confirm", "v", head),
                                 HEAL_TIMEOUT, 1), "`volume confirm` was refused")
    client.write_blocks("C", 0, 80)
    client.close_connection()
    expected_characters = read_characters(cluster)
    require_condition(expected_characters.startswith("C" * 80), f"read {expected_characters}")
    return head, expected_characters


@pytest.mark.parametrize("first_binary", [CATENA_OLD_BINARY, CATENA_BINARY],
                         ids=["upgrade", "control_restart"])
def test_discarded_writes_stay_discarded_after_upgrade(start_cluster, first_binary):
    """Version 0.1.0 records no rollback, so a retained replica that is ahead of the change that
    dropped it must not catch up as if it were only behind."""
    cluster = start_cluster(server_count=4, binary=first_binary)
    _, expected_characters = discard_writes(cluster)
    cluster.restart_with_binary(CATENA_BINARY)  # This also starts the two other members.
    time.sleep(3)  # Returning replicas may still change position in the chain.
    assert read_characters(cluster) == expected_characters
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert read_characters(cluster) == expected_characters


def run_advised_confirmation(cluster, is_member):
    """Runs it only for a member of the chain, or only for another server."""
    command = cluster.run_json("volume", "explain", "v")["command"].split()[1:]
    return (command[:2] == ["volume", "confirm"]
            and (command[3] in cluster.get_chain("v")) == is_member
            and cluster.try_command(*command))


def upgrade_without_full_member(start_cluster):
    """The confirmed member loses its disk before it has been copied. Returns the cluster, the
    contents and the epoch."""
    cluster = start_cluster(server_count=4, binary=CATENA_OLD_BINARY)
    cluster.run_command("recovery", "pause")
    head, expected_characters = discard_writes(cluster)
    cluster.kill(head)
    shutil.rmtree(cluster.get_store_path(head).parent)
    cluster.start(head)
    time.sleep(3)  # The leader records that it is no longer full.
    old_epoch = cluster.run_json("volume", "show", "v")["epoch"]
    cluster.down()
    cluster.binary = CATENA_BINARY
    cluster.up()
    cluster.run_command("recovery", "resume")
    return cluster, expected_characters, old_epoch


def test_confirmation_of_a_replica_succeeds_only_if_the_volume_resumes(start_cluster):
    """Depending on the placement, a restarted partial member needs a confirmation too."""
    cluster = upgrade_without_full_member(start_cluster)[0]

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
        cluster.connect_client("v").start_write(bytes(BLOCK_SIZE), CHECKED_BLOCK_COUNT)
        assert wait_until(lambda: get_advised_command()[:2] == ["volume", "confirm"], HEAL_TIMEOUT)
        command = get_advised_command()
        assert command[3] in cluster.get_chain("v")
        assert cluster.try_command(*command), cluster.explain_volume("v")
    characters = read_characters(cluster)
    assert characters is not None and characters[80:100] == "A" * 20


def test_discarded_writes_stay_discarded_without_a_full_member(start_cluster):
    cluster, expected_characters, old_epoch = upgrade_without_full_member(start_cluster)

    # Only a waiting request makes the leader ask for a confirmation of the partial member.
    client = cluster.connect_client("v")
    client.start_write(bytes(BLOCK_SIZE), CHECKED_BLOCK_COUNT)

    def try_resume_chain():
        run_advised_confirmation(cluster, is_member=True)
        return cluster.run_json("volume", "show", "v")["epoch"] > old_epoch

    require_condition(wait_until(try_resume_chain, HEAL_TIMEOUT), cluster.explain_volume("v"))
    cluster.wait_for_health(10)
    assert read_characters(cluster) in (expected_characters, None)

    assert run_advised_confirmation(cluster, is_member=False)
    assert cluster.wait_for_health(), cluster.explain_volume("v")
    assert read_characters(cluster)[80:100] == "A" * 20
