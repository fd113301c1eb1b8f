"""`volume clone` does not count the ancestors that a flattening has cut off."""
import pytest

from clone_support import create_parent
from harness import HEAL_TIMEOUT, require_condition, wait_until

MAX_ANCESTOR_COUNT = 8


@pytest.mark.parametrize("keeps_old_snapshot", [True, False], ids=["old_snapshot", "control"])
def test_clone_with_two_ancestors_is_accepted(cluster, keeps_old_snapshot):
    create_parent(cluster)
    volume = "parent"
    for depth in range(1, MAX_ANCESTOR_COUNT + 1):
        cluster.run_command("volume", "clone", f"{volume}@base", f"level{depth}")
        volume = f"level{depth}"
        cluster.run_command("snapshot", "create", f"{volume}@base")
    if not keeps_old_snapshot:
        cluster.run_command("snapshot", "delete", f"{volume}@base")
    cluster.run_command("volume", "flatten", volume)
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", volume)["flattening"],
                   HEAL_TIMEOUT), "the flattening has not ended")
    cluster.run_command("snapshot", "create", f"{volume}@flat")
    cluster.run_command("volume", "clone", f"{volume}@flat", "child")
    cluster.run_command("snapshot", "create", "child@base")

    assert cluster.run_process("volume", "clone", "child@base", "grandchild").stderr == ""
