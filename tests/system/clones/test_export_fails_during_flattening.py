"""`volume export` of a clone without any client fails while the clone is being flattened.

Promise: a flattening changes nothing that a client sees, and an export fails only if the volume
was written.

What goes wrong: after the whole copy, the command reports "was written during the export" and
leaves no file.

Cause: the owner table (src/chain/owner_table.cc) adds a flattening's fills to `written_blocks`,
and the export (src/cli/image_commands.cc) takes any change of it for a guest's write.
"""
import os

import pytest

from clone_support import has_parent
from cluster import MIB
from harness import BLOCK_SIZE, require_condition

SIZE_BYTES = 64 * MIB


@pytest.mark.open_bug("flattening")
@pytest.mark.parametrize("is_flattening", [True, False], ids=["flattening", "control"])
def test_export_of_unused_clone_succeeds(start_cluster, is_flattening):
    cluster = start_cluster(capacity="256M", settings=["recovery.server_bandwidth=20M"])
    content = os.urandom(SIZE_BYTES)
    cluster.run_command("volume", "create", "base", "--size", SIZE_BYTES)
    client = cluster.connect_client("base")
    for offset in range(0, SIZE_BYTES, MIB):
        client.write_data(content[offset:offset + MIB], offset // BLOCK_SIZE)
    client.close_connection()
    cluster.run_command("snapshot", "create", "base@s")
    cluster.run_command("volume", "clone", "base@s", "c")
    if is_flattening:
        cluster.run_command("volume", "flatten", "c")
    path = cluster.directory / "c.raw"
    result = cluster.run_process("volume", "export", "c", path)
    assert result.returncode == 0, result.stderr
    require_condition(has_parent(cluster, "c"), "the flattening ended before the export")
    assert path.read_bytes() == content
