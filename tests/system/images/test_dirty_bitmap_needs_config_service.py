"""Without the config service, a served volume's snapshot opens with its dirty bitmaps."""
import nbd
import pytest

from harness import CONFIG_NODES, make_block

VOLUMES = ["vm0", "vm1", "vm2", "vm3"]


def can_open_snapshot(uri, context):
    handle = nbd.NBD()
    handle.add_meta_context(context)
    try:
        handle.connect_uri(uri)
    except nbd.Error:
        return False
    has_context = handle.can_meta_context(context)
    handle.shutdown()
    return has_context


@pytest.mark.parametrize("context", ["qemu:dirty-bitmap:mon", "base:allocation"],
                         ids=["dirty_bitmap", "control"])
def test_snapshot_opens_in_a_config_outage(cluster, context):
    for volume in VOLUMES:
        cluster.run_command("volume", "create", volume, "--size", "8M")
        cluster.connect_client(volume).write_data(make_block("A"), 0)
        for snapshot in ("mon", "tue"):
            cluster.run_command("snapshot", "create", f"{volume}@{snapshot}")
    uris = [cluster.get_nbd_uri(f"{volume}@tue") for volume in VOLUMES]

    cluster.kill(*CONFIG_NODES)
    assert [uri for uri in uris if not can_open_snapshot(uri, context)] == []
