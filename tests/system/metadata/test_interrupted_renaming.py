"""A renaming whose leader fails after the commit succeeds at the next leader."""

import concurrent.futures

import pytest

from cluster import wait_until

pytestmark = pytest.mark.host_environment


def test_renaming_succeeds_if_its_leader_fails_after_the_commit(make_cluster):
    cluster = make_cluster()
    cluster.create_volume("old", "1M")
    leader = cluster.get_status()["config"]["leader"]
    # The leader delays its answer while it waits for the members.
    cluster.pause(*cluster.get_chain("old"))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        renaming = executor.submit(cluster.run, "volume", "rename", "old", "new", check=False)
        wait_until(lambda: cluster.run("volume", "show", "new", check=False).returncode == 0,
                   "the renaming is committed")
        cluster.kill(leader)
        cluster.resume(*cluster.get_node_ids("storage"))
        assert renaming.result().returncode == 0, renaming.result().stderr
