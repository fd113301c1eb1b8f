"""A clone's `parent` never names a later snapshot of the same name."""
import pytest


def create_image(cluster, character, is_new_volume=True):
    if is_new_volume:
        cluster.run_command("volume", "create", "image", "--size", "1M")
    client = cluster.connect_client("image")
    client.write_blocks(character, 0, 1)
    client.close_connection()
    cluster.run_command("snapshot", "create", "image@base")


@pytest.mark.parametrize("change", ["control", "rename", "delete_volume", "delete_snapshot"])
def test_clones_of_different_snapshots_have_different_parents(cluster, change):
    create_image(cluster, "A")
    cluster.run_command("volume", "clone", "image@base", "old")
    new_snapshot = "image@base"
    if change == "control":
        new_snapshot = "image@second"
        cluster.run_command("snapshot", "create", new_snapshot)
    elif change == "delete_snapshot":
        cluster.run_command("snapshot", "delete", "image@base")
        create_image(cluster, "B", is_new_volume=False)
    else:
        cluster.run_command("volume", *(["rename", "image", "image-old"] if change == "rename"
                                        else ["delete", "image", "--force"]))
        create_image(cluster, "B")
    cluster.run_command("volume", "clone", new_snapshot, "new")

    old_parent = cluster.run_json("volume", "show", "old")["parent"]
    new_parent = cluster.run_json("volume", "show", "new")["parent"]
    assert old_parent != new_parent, f"the clones of two snapshots both have parent={old_parent}"
