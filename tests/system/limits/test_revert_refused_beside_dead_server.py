"""The reverts of a healthy volume do not count against those that a dead server may miss."""
import pytest

from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until


def write_block(cluster, character):
    client = cluster.connect_client("v")
    client.write_blocks(character, 0, 1)
    client.close_connection()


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
