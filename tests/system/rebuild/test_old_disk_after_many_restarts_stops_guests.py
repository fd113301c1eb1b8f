"""A member on an old copy of its disk stops no guest, even if it predates merged rollbacks."""
import shutil
import subprocess

import pytest

from harness import make_block, require_condition


@pytest.mark.parametrize("restart_count", [10, 4], ids=["ten_restarts", "control"])
def test_old_disk_of_one_member_causes_no_error(start_cluster, restart_count):
    cluster = start_cluster(settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    servers = cluster.get_chain("v")
    data_directory, old_copy = cluster.directory / "data" / servers[0], cluster.directory / "old"
    client = cluster.connect_client("v")
    for index in range(restart_count):
        client.write_data(make_block("A"), index)
        cluster.wait_until_healthy()
        cluster.kill(*servers)
        if index == 1:
            subprocess.run(["cp", "-a", "--sparse=always", data_directory, old_copy], check=True)
        cluster.start(*servers)
    client.write_data(make_block("B"), 0)
    cluster.wait_until_healthy()

    cluster.kill(servers[0])
    shutil.rmtree(data_directory)
    old_copy.rename(data_directory)
    cluster.start(servers[0])

    require_condition(cluster.wait_for_health(), "not healthy after the server has returned")
    require_condition(cluster.start_vm("v").read_character() == "B", "a write is lost")
    data_loss = cluster.run_json("volume", "show", "v")["data_loss"]
    assert (client.read_data(0) == make_block("B"), data_loss) == (True, "")
