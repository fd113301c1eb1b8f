"""On a stalled chain, a snapshot command names the chain, and not the config service."""
import pytest

from harness import require_condition
from metadata_support import get_status


@pytest.mark.parametrize("arguments", [("list", "v"), ("revert", "v@old"), ("create", "v@new")],
                         ids=["list", "revert", "control_create"])
def test_error_names_the_stalled_chain(cluster, arguments):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.run_command("snapshot", "create", "v@old")
    term = get_status(cluster)["config"]["term"]
    cluster.kill(*cluster.get_chain("v")[:2])

    result = cluster.run_process("snapshot", *arguments)

    require_condition(result.returncode == 1, f"result={result}")
    require_condition(get_status(cluster)["config"]["term"] == term, "the leader has changed")
    assert "volume explain v" in result.stderr
