"""A lost block that only a clone's own snapshot holds does not stop its flattening."""
import pytest

from disk_support import MARKED_BLOCK, damage_marked_block
from harness import make_block, require_condition, wait_until
from volume_support import write_volume


@pytest.mark.parametrize("is_damaged", [True, False], ids=["damaged", "control"])
def test_flattening_finishes(cluster, is_damaged):
    cluster.run_command("volume", "create", "base", "--size", "1M")
    write_volume(cluster, "base", make_block("P") * 16)
    cluster.run_command("snapshot", "create", "base@s")
    cluster.run_command("volume", "clone", "base@s", "c")
    client = cluster.connect_client("c")
    client.write_data(MARKED_BLOCK, 8)
    cluster.run_command("snapshot", "create", "c@own")
    if is_damaged:
        damage_marked_block(cluster, cluster.get_chain("c"))
    require_condition((client.read_data(8) is None) == is_damaged,
                      f"the read contradicts {is_damaged=}")
    client.write_data(make_block("P"), 8)
    require_condition(client.read_data(0, 16) == make_block("P") * 16, "the clone is not intact")

    cluster.run_command("volume", "flatten", "c")
    assert wait_until(lambda: "flatten" not in cluster.run_command("volume", "show", "c"), 25), (
        cluster.run_process("status").stdout)
