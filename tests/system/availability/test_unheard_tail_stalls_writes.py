"""A write resumes after the head's crash although only the config leader cannot reach a member."""
import time

import pytest

from harness import make_block, require_condition, wait_until
from packet_filter import end_partition, start_partition

RESUME_TIMEOUT = 60


@pytest.mark.parametrize("unheard_index", [2, 1], ids=["tail", "control_middle"])
def test_write_resumes_after_the_heads_crash(cluster, unheard_index):
    cluster.create_volume("v", "1M")
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, 1)
    chain = cluster.get_chain("v")
    leader = cluster.get_status()["config"]["leader"]
    start_partition([cluster.get_node(leader)["host"]],
                    [cluster.get_node(chain[unheard_index])["host"]])
    require_condition(wait_until(lambda: cluster.get_status()["servers"]["up"] == 2, 30),
                      "the leader still hears the server")
    cluster.kill(chain[0])
    time.sleep(1)

    has_reply = client.wait_for_reply(client.start_write(make_block("B"), 0), RESUME_TIMEOUT)
    explanation = cluster.explain_volume("v")
    end_partition()
    assert has_reply, explanation
