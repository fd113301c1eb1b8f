"""A snapshot command that reports a definite failure has no effect.

The chain stalls after its head has appended the change. Later attempts of the command get no answer
from the head, and the change commits when the chain resumes.
"""
import pytest

from harness import make_block, require_condition


def get_state(cluster):
    client = cluster.connect_client("v")
    state = ([entry["name"] for entry in cluster.run_json("snapshot", "list", "v")],
             client.read_data(0)[:1])
    client.close_connection()
    return state


@pytest.mark.parametrize("arguments", [("revert", "v@old"), ("delete", "v@old"),
                                       ("create", "v@new")], ids=lambda each: each[0])
@pytest.mark.parametrize("is_head_paused", [False, True], ids=["head_runs", "control"])
def test_definite_failure_has_no_effect(start_cluster, arguments, is_head_paused):
    cluster = start_cluster(settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    cluster.run_command("snapshot", "create", "v@old")
    client.write_data(make_block("B"), 0)
    client.close_connection()
    require_condition(cluster.wait_for_health(), "not healthy before the fault")
    expected_state = get_state(cluster)
    paused_servers = cluster.get_chain("v")[0 if is_head_paused else 1:]

    cluster.pause(*paused_servers)
    result = cluster.run_process("snapshot", *arguments)
    cluster.resume(*paused_servers)

    require_condition(result.returncode == 1, f"the command did not fail: {result}")
    require_condition(cluster.wait_for_health(), "not healthy after the fault")
    if "may have" not in result.stderr:
        assert get_state(cluster) == expected_state, f"stderr={result.stderr!r}"
