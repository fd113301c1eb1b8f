"""Steps that the tests of clones share."""
import errno

import nbd

from harness import BLOCK_SIZE, make_block, require_condition

MAX_PLACEMENT_ATTEMPTS = 60
PARENT_BLOCK = make_block("P")


def create_parent(cluster, size="8M"):
    """Creates the snapshot `parent@base`, whose block 0 is PARENT_BLOCK."""
    cluster.run_command("volume", "create", "parent", "--size", size)
    client = cluster.connect_client("parent")
    client.write_data(PARENT_BLOCK, 0)
    client.close_connection()
    cluster.run_command("snapshot", "create", "parent@base")


def create_separate_clone(cluster, snapshot="parent@base", clone="clone"):
    """Creates `clone` on servers that hold no replica of the volume of `snapshot`."""
    parent_servers = set(cluster.get_chain(snapshot.partition("@")[0]))
    for _ in range(MAX_PLACEMENT_ATTEMPTS):
        cluster.run_command("volume", "clone", snapshot, clone)
        if parent_servers.isdisjoint(cluster.get_chain(clone)):
            return
        cluster.run_command("volume", "delete", clone, "--force")
    require_condition(False, f"every clone shares a server with parent_servers={parent_servers}")


def read_first_block(client, timeout):
    """Returns block 0, the name of the error, or "timeout"."""
    buffer = nbd.Buffer(BLOCK_SIZE)
    try:
        if not client.wait_for_reply(client.handle.aio_pread(buffer, 0), timeout):
            return "timeout"
    except nbd.Error as error:
        return errno.errorcode.get(error.errnum, error.string)
    return bytes(buffer.to_bytearray())


def has_parent(cluster, volume):
    return "Parent" in cluster.run_command("volume", "show", volume)
