"""A clone has the health of its ancestors, and `volume explain` names their missing server."""
import time

import nbd
import pytest

from harness import BLOCK_SIZE, CONFIG_NODES, require_condition
from metadata_support import fill_volume, require_status, wait_for_stamps

SERVERS = [f"storage-{number}" for number in range(1, 7)]
READ_TIMEOUT = 6


@pytest.mark.parametrize("missing_role", ["clone", "parent"], ids=["control_own_server", "parent"])
def test_explain_names_the_server_that_a_clone_waits_for(start_cluster, missing_role):
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "image", "--size", "4M")
    fill_volume(cluster, "image", "A")
    cluster.run_command("snapshot", "create", "image@base")
    cluster.run_command("volume", "clone", "image@base", "vm")
    parent_chain, clone_chain = set(cluster.get_chain("image")), set(cluster.get_chain("vm"))
    require_condition(parent_chain != clone_chain, f"both volumes are on {parent_chain}")
    missing_server = min(parent_chain - clone_chain if missing_role == "parent"
                         else clone_chain - parent_chain)
    require_condition(cluster.wait_for_health(), "not healthy before the power loss")
    wait_for_stamps(cluster)
    cluster.kill(*CONFIG_NODES, *SERVERS, "gateway-1", "gateway-2")
    cluster.start(*CONFIG_NODES, *(set(SERVERS) - {missing_server}), "gateway-1", "gateway-2")
    require_status(cluster, lambda status: status["volumes"]["unavailable"] >= 1 and
                   status["servers"]["unreachable"] == 1, "a volume waits")
    time.sleep(2)
    idle_explanation = cluster.explain_volume("vm")
    unhealthy = {volume["name"]: volume["health"]
                 for volume in cluster.run_json("volume", "list", "--unhealthy")}
    assert unhealthy["vm"] == "unavailable"
    assert cluster.get_status()["volumes"]["unavailable"] == len(unhealthy)

    if missing_role == "parent":
        client = cluster.connect_client("vm")
        cookie = client.handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 0)
        require_condition(not client.wait_for_reply(cookie, READ_TIMEOUT), "the read was answered")
    explanation = cluster.explain_volume("vm")
    assert missing_server in idle_explanation and missing_server in explanation, (
        f"missing_server={missing_server}\nidle:\n{idle_explanation}\nwaiting:\n{explanation}")
