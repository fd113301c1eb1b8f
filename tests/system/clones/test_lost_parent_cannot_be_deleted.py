"""`volume delete --force` deletes a parent that has lost all replicas, and its clones get EIO."""
import pytest

from clone_support import PARENT_BLOCK, create_parent, create_separate_clone, read_first_block
from harness import HEAL_TIMEOUT, HELD_REQUEST_TIMEOUT, require_condition, wait_until

SERVER_COUNT = 6


def lose_parent(cluster, name="parent"):
    servers = cluster.get_chain(name)
    cluster.kill(*servers)
    for server in servers:
        cluster.get_store_path(server).unlink()
    cluster.start(*servers)
    require_condition(
        wait_until(lambda: cluster.explain_volume(name).count("(disk_blank)") == len(servers),
                   HEAL_TIMEOUT), "the leader has not seen the blank disks")
    require_condition(not cluster.try_command("volume", "salvage", name, "--accept-loss"),
                      "a replica of the parent remains")


@pytest.mark.parametrize("has_clone", [True, False], ids=["clone", "control"])
def test_name_of_lost_and_deleted_parent_is_free(start_cluster, has_clone):
    cluster = start_cluster(SERVER_COUNT)
    create_parent(cluster)
    if has_clone:
        create_separate_clone(cluster)
    lose_parent(cluster)

    deletion = cluster.run_process("volume", "delete", "parent", "--force")
    creation = cluster.run_process("volume", "create", "parent", "--size", "8M")
    assert (deletion.stderr, creation.stderr) == ("", "")


def test_clone_of_lost_and_deleted_parent_gets_an_error(start_cluster):
    cluster = start_cluster(SERVER_COUNT)
    create_parent(cluster)
    create_separate_clone(cluster)
    client = cluster.connect_client("clone")
    require_condition(client.read_data(0) == PARENT_BLOCK, "the clone does not read its parent")
    lose_parent(cluster)

    cluster.run_process("volume", "delete", "parent", "--force")
    assert read_first_block(client, 3 * HELD_REQUEST_TIMEOUT) == "EIO"


def test_status_reports_a_lost_parent_until_its_advice_is_followed(start_cluster):
    cluster = start_cluster(SERVER_COUNT)
    create_parent(cluster)
    create_separate_clone(cluster)
    lose_parent(cluster)
    cluster.run_command("volume", "delete", "parent", "--force")

    def get_problems():
        return {problem["kind"]: problem for problem in cluster.get_status()["problems"]}

    assert "parent_lost" in get_problems()
    advice = get_problems()["parent_lost"]["action"].split("`")[1]
    client = cluster.connect_client("clone")
    require_condition(read_first_block(client, 3 * HELD_REQUEST_TIMEOUT) == "EIO", "no EIO")
    assert wait_until(lambda: "guest_io_error" in get_problems(), HEAL_TIMEOUT)

    client.handle.zero(client.handle.get_size(), 0)
    cluster.run_command(*advice.split()[1:])
    assert wait_until(lambda: "parent_lost" not in get_problems(), HEAL_TIMEOUT)


def test_hidden_parent_that_is_lost_later_waits_for_the_operator(start_cluster):
    cluster = start_cluster(SERVER_COUNT)
    create_parent(cluster)
    create_separate_clone(cluster)
    client = cluster.connect_client("clone")
    cluster.run_command("volume", "delete", "parent", "--force")
    [hidden] = cluster.run_json("volume", "list", "--search", "+deleted")
    lose_parent(cluster, hidden["name"])
    assert cluster.run_json("volume", "show", "clone")["health"] == "unavailable"

    cluster.run_command("volume", "delete", hidden["name"], "--force")
    assert read_first_block(client, 3 * HELD_REQUEST_TIMEOUT) == "EIO"
    assert "parent snapshot is lost" in cluster.run_json("volume", "show", "clone")["data_loss"]
