"""One server on an old copy of its disk stops every guest, although no write is lost.

Promise: a fault never fails a request, and a replica that is merely behind catches up. `Data
loss` and EIO need a write that a rollback has discarded.

Each restart of a whole chain adds a rollback to the volume's record. The ninth merges the two
oldest into one with the lower `previous_epoch`. A disk from between those two then counts as
divergent. The leader records a loss, and every running client gets EIO until it is started again.

Cause: `append_rollback` in src/wire/rollback.cc, and `check_replica_history` in
src/config/chains/rollback_policy.cc, which takes a merged rollback as proof of a loss.
"""
import shutil
import subprocess

import pytest

from harness import make_block, require_condition


@pytest.mark.open_bug("ten_restarts")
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
