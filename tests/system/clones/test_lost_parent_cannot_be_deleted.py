"""A parent that has lost all of its replicas cannot be deleted, and its clones hang for ever.

Promise: inherited blocks read as EIO if the parent is lost and the snapshot is gone, and the
name of a deleted parent is free.

What goes wrong: `volume salvage` has nothing to continue from, and `volume delete --force` fails
with "deleted once its chain works", which never happens. The volume leaves `volume list` but keeps
its name, so its backup cannot be imported under that name. Reads of inherited blocks are held
without a limit, so the clones' guests cannot even be repaired. The only way out is to delete every
clone. A lost volume without clones is deleted at once.

Cause: SnapshotCatalog::delete_volume (src/config/snapshots/snapshot_catalog.cc) only hides a volume
that has clones. advance_cleanup (snapshot_cleanup.cc) releases its name only after a job on its
chain, and nothing ever tells the gateways that a hidden volume without any replica is gone.
"""
import pytest

from clone_support import PARENT_BLOCK, create_parent, create_separate_clone, read_first_block
from harness import HELD_REQUEST_TIMEOUT, require_condition, wait_until

SERVER_COUNT = 6


def lose_parent(cluster):
    servers = cluster.get_chain("parent")
    cluster.kill(*servers)
    for server in servers:
        cluster.get_store_path(server).unlink()
    cluster.start(*servers)
    require_condition(
        wait_until(lambda: cluster.explain_volume("parent").count("(disk_blank)") == len(servers),
                   HELD_REQUEST_TIMEOUT), "the leader has not seen the blank disks")
    require_condition(not cluster.try_command("volume", "salvage", "parent", "--accept-loss"),
                      "a replica of the parent remains")


@pytest.mark.open_bug("clone")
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


@pytest.mark.open_bug
def test_clone_of_lost_and_deleted_parent_gets_an_error(start_cluster):
    cluster = start_cluster(SERVER_COUNT)
    create_parent(cluster)
    create_separate_clone(cluster)
    client = cluster.connect_client("clone")
    require_condition(client.read_data(0) == PARENT_BLOCK, "the clone does not read its parent")
    lose_parent(cluster)

    cluster.run_process("volume", "delete", "parent", "--force")
    assert read_first_block(client, 3 * HELD_REQUEST_TIMEOUT) == "EIO"
