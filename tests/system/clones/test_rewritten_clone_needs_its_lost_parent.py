"""A clone that inherits no block any more is exported and flattened without its parent."""
import os

import pytest

from clone_support import PARENT_BLOCK
from cluster import MIB
from harness import HEAL_TIMEOUT, HELD_REQUEST_TIMEOUT, require_condition, wait_until

SERVER_COUNT = 6
SIZE_BYTES = 4 * MIB


def create_rewritten_clone(cluster, is_parent_lost):
    """Returns the clone's data. The parent's remaining server has missed the snapshot."""
    cluster.run_command("volume", "create", "parent", "--size", SIZE_BYTES)
    client = cluster.connect_client("parent")
    client.write_data(PARENT_BLOCK, 0)
    former_member, *members = cluster.get_chain("parent")
    cluster.kill(former_member)
    client.write_data(PARENT_BLOCK, 1)
    client.close_connection()
    cluster.run_command("snapshot", "create", "parent@base")
    for server in members:
        cluster.run_command("server", "maintenance", server)
    cluster.run_command("volume", "clone", "parent@base", "clone")
    if is_parent_lost:
        cluster.kill(*members)
        for server in members:
            cluster.run_command("server", "remove", server, "--force")
        cluster.start(former_member)
        require_condition(
            wait_until(lambda: "is salvaged" in cluster.run_process(
                "volume", "salvage", "parent", "--accept-loss", "--force").stdout, HEAL_TIMEOUT),
            "the salvage did not finish")
    with cluster.connect("clone") as guest:
        guest.pwrite(data := os.urandom(SIZE_BYTES), 0)
        require_condition(guest.pread(SIZE_BYTES, 0) == data, "cannot read the rewritten clone")
    return data


@pytest.mark.parametrize("is_parent_lost", [True, False], ids=["lost_parent", "control"])
def test_rewritten_clone_is_exported_and_flattened(start_cluster, work_directory, is_parent_lost):
    cluster = start_cluster(SERVER_COUNT)
    data = create_rewritten_clone(cluster, is_parent_lost)
    image = work_directory / "clone.raw"

    export = cluster.run_process("volume", "export", "clone", image)
    cluster.run_command("volume", "flatten", "clone")
    is_flattened = wait_until(
        lambda: "Parent" not in cluster.run_command("volume", "show", "clone"),
        HELD_REQUEST_TIMEOUT)
    assert not export.stderr and is_flattened, f"{export.stderr} is_flattened={is_flattened}"
    assert image.read_bytes() == data
