"""A clone whose parent has lost data gets EIO, and neither zeroes nor older data."""
import errno

import nbd
import pytest

from harness import BLOCK_SIZE, make_block, require_condition, wait_until


def read_block(cluster, name, block):
    handle = nbd.NBD()
    handle.connect_uri(cluster.get_nbd_uri(name))
    try:
        return handle.pread(BLOCK_SIZE, block * BLOCK_SIZE)
    finally:
        handle.shutdown()


@pytest.mark.parametrize("has_later_write", [True, False], ids=["incomplete", "vanished"])
def test_clone_of_salvaged_snapshot_gets_an_error(start_cluster, has_later_write):
    """The remaining server has missed the write of B, and the snapshot `late` that holds it. A
    later write adds a temporary member, which knows of that snapshot."""
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, 16)
    cluster.run_command("snapshot", "create", "v@early")
    survivor, former_member, other_member = cluster.get_chain("v")
    cluster.kill(former_member)
    client.write_blocks("B", 0, 16)
    cluster.run_command("snapshot", "create", "v@late")
    for name in ("early", "late"):
        cluster.run_command("volume", "clone", f"v@{name}", name)
    writer = cluster.connect_client("late")
    writer.write_blocks("W", 1, 1)
    writer.close_connection()
    if has_later_write:
        cluster.kill(other_member)
        client.write_blocks("C", 100, 16)
    client.close_connection()
    cluster.kill(survivor, other_member)
    for server in (survivor, other_member):
        cluster.run_command("server", "remove", server, "--force")
    cluster.start(former_member)

    def is_loss_announced():
        return "snapshot 'late'" in cluster.run_process("volume", "salvage", "v").stdout

    require_condition(wait_until(is_loss_announced, 120), "the report does not name the snapshot")

    def try_salvage():
        result = cluster.run_process("volume", "salvage", "v", "--accept-loss", "--force")
        return "is salvaged" in result.stdout

    require_condition(wait_until(try_salvage, 120), "the salvage did not finish")

    assert read_block(cluster, "early", 0) == make_block("A")
    assert read_block(cluster, "late", 1) == make_block("W")
    with pytest.raises(nbd.Error) as failure:
        read_block(cluster, "late", 0)
    assert failure.value.errnum == errno.EIO
    states = {entry["name"]: entry["state"] for entry in cluster.run_json("snapshot", "list", "v")}
    assert states == {"early": "available", **({"late": "lost"} if has_later_write else {})}
    assert "lost snapshot 'late'" in cluster.run_process("snapshot", "list", "v").stderr
    losses = {name: cluster.run_json("volume", "show", name)["data_loss"]
              for name in ("v", "early", "late")}
    assert "lost snapshot 'late'" in losses["v"]
    assert "parent snapshot is lost" in losses["late"]
    assert losses["early"] == ""
    assert not cluster.try_command("volume", "clone", "v@late", "other")
    assert not cluster.try_command("snapshot", "revert", "v@late")
    with pytest.raises(nbd.Error):
        read_block(cluster, "v@late", 0)
