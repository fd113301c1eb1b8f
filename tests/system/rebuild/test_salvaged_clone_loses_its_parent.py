"""A flattened clone that is salvaged from an earlier copy reads its parent again."""
import pytest

from clone_support import create_separate_clone, has_parent
from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until
from volume_support import write_volume


@pytest.mark.parametrize("is_flattened", [True, False], ids=["flattened", "control"])
def test_salvaged_clone_reads_inherited_blocks(start_cluster, is_flattened):
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "base", "--size", "1M")
    write_volume(cluster, "base", make_block("P"))
    cluster.run_command("snapshot", "create", "base@s")
    create_separate_clone(cluster, "base@s", "c")
    *lost_members, former_member = cluster.get_chain("c")
    client = cluster.connect_client("c")
    client.write_data(make_block("A"), 1)
    cluster.kill(former_member)
    client.write_data(make_block("B"), 2)
    client.close_connection()
    if is_flattened:
        cluster.run_command("volume", "flatten", "c")
        require_condition(wait_until(lambda: not has_parent(cluster, "c"), HEAL_TIMEOUT),
                          "the flattening has not finished")
    cluster.kill(*lost_members)
    for server in lost_members:
        cluster.run_command("server", "remove", server, "--force")
    cluster.start(former_member)

    def try_salvage():
        result = cluster.run_process("volume", "salvage", "c", "--accept-loss", "--force")
        return "is salvaged" in result.stdout

    require_condition(wait_until(try_salvage, HEAL_TIMEOUT), "the salvage has not finished")
    client = cluster.connect_client("c")
    require_condition(client.read_data(1) == make_block("A"), "the clone's own block is missing")
    data = client.read_data(0)
    assert data == make_block("P"), (
        f"inherited block={data and data[:1]!r}\n{cluster.run_command('volume', 'show', 'c')}"
        f"{cluster.run_process('volume', 'flatten', 'c').stdout}")
