"""The restart loop of docs/deployment.md sends SIGTERM to all nodes of a host at once."""
from harness import make_block, require_condition

EPOCHS_PER_TERM = 1_000_000
ATTEMPT_COUNT = 3  # The leader waits for a limited time, which a busy machine may exceed.


def test_stopping_leader_first_hands_over_the_chains_of_its_host(cluster):
    """Otherwise the guests of those chains wait for an election."""
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    for _ in range(ATTEMPT_COUNT):
        require_condition(cluster.wait_for_health(), "the cluster is not healthy")
        client.write_data(make_block("a"), 0)
        config = cluster.get_status()["config"]
        server = cluster.get_chain("v")[0]
        nodes = [config["leader"], config["leader"].replace("config", "etcd"), server]
        cluster.stop(*nodes)
        client.write_data(make_block("b"), 0)
        if cluster.run_json("volume", "show", "v")["epoch"] // EPOCHS_PER_TERM == config["term"]:
            assert server not in cluster.get_chain("v")
            return
        cluster.start(*nodes)
    raise AssertionError("only the next leader changed the chain")
