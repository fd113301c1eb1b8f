"""A machine whose write was refused as outdated does not pass its memory to a new client."""
import nbd
import pytest

from cluster import wait_until
from ownership_support import (PausedQemu, create_volume, get_arguments, restart_gateway,
                               take_over_volume)


def test_migration_fails_after_a_refused_write(cluster):
    create_volume(cluster)
    source = PausedQemu(cluster, get_arguments(cluster))
    take_over_volume(cluster).quit_process()
    source.write_block("X")

    source.call_monitor("migrate", {"uri": "exec:cat >/dev/null"})

    def get_final_status():
        status = source.call_monitor("query-migrate", {})["status"]
        return status if status in ("completed", "failed") else None

    assert wait_until(get_final_status, "the migration has ended") == "failed"


def test_flush_fails_from_the_refusal_until_a_handover(cluster):
    create_volume(cluster)
    client = cluster.connect_client("v")
    client.write_blocks("O", 0, 1)
    take_over_volume(cluster).quit_process()
    with pytest.raises(nbd.Error, match="EPERM"):
        client.write_blocks("X", 0, 1)
    with pytest.raises(nbd.Error, match="EPERM"):
        client.handle.flush()

    cluster.stop("gateway-1")
    restart_gateway(cluster)
    client = cluster.connect_client("v")
    with pytest.raises(nbd.Error, match="EPERM"):
        client.handle.flush()

    cluster.run_command("volume", "handover", "v", "gateway-1")
    client.handle.flush()
