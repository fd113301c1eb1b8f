"""After 16 reverts in its lifetime, a volume cannot be reverted while a former server is down.

Promise: docs/snapshots.md: the limit is "16 reverts of a volume while one of its replicas is
absent or incomplete", and "the next revert waits until the volume is healthy".

A volume is reverted 16 times while it is healthy. Then one of its servers dies.

- degraded: the first revert after that fails, although no replica has missed any.
- replaced: it still fails once the volume is healthy again with three copies on other servers.

Cause: the table forgets a revert only when a new one needs the entry
(`SnapshotHandler::should_forget_revert`), so it stays full from the 16th on. Forgetting needs
`has_only_full_members` (src/config/snapshots/table_jobs.cc), which is false while the dead server
has a retained replica or a delete order, even if that replica knows of the oldest revert.
"""
import pytest

from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until


def write_block(cluster, character):
    client = cluster.connect_client("v")
    client.write_blocks(character, 0, 1)
    client.close_connection()


@pytest.mark.open_bug("trigger-degraded", "trigger-replaced")
@pytest.mark.parametrize("state", ["degraded", "replaced"])
@pytest.mark.parametrize("revert_count", [15, 16], ids=["control", "trigger"])
def test_revert_succeeds(start_cluster, revert_count, state):
    replace_delay = "2s" if state == "replaced" else "10m"
    cluster = start_cluster(server_count=4, settings=[f"recovery.replace_delay={replace_delay}"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    write_block(cluster, "A")
    for _ in range(revert_count):
        cluster.run_command("snapshot", "create", "v@s")
        write_block(cluster, "B")
        cluster.run_command("snapshot", "revert", "v@s")
        cluster.run_command("snapshot", "delete", "v@s")
    cluster.run_command("snapshot", "create", "v@s")

    dead_server = cluster.get_chain("v")[-1]
    cluster.kill(dead_server)
    write_block(cluster, "B")
    if state == "replaced":
        require_condition(
            wait_until(lambda: dead_server not in cluster.get_chain("v")
                       and cluster.get_status()["volumes"]["healthy"] == 1, HEAL_TIMEOUT),
            "the volume did not become healthy")

    result = cluster.run_process("snapshot", "revert", "v@s")
    assert result.returncode == 0, result.stderr + cluster.explain_volume("v")
    assert cluster.connect_client("v").read_data(0) == make_block("A")
