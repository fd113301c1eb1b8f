"""A machine that is outdated does not pass its memory to a new client."""
import nbd
import pytest

from harness import HEAL_TIMEOUT
from ownership_support import (PausedQemu, create_volume, get_arguments, isolate_gateway,
                               restart_gateway, start_writer, take_over_volume, wait_until_stalled)
from packet_filter import end_partition


def test_migration_fails_after_a_refused_write(cluster):
    create_volume(cluster)
    source = PausedQemu(cluster, get_arguments(cluster))
    take_over_volume(cluster).quit_process()
    source.write_block("X")

    assert source.migrate_machine() == "failed"


@pytest.mark.parametrize("access", ["none", "read", "write"])
@pytest.mark.parametrize("is_outdated", [False, True], ids=["current", "outdated"])
def test_idle_machine_migrates_only_if_it_is_current(cluster, access, is_outdated):
    create_volume(cluster)
    start_writer(cluster, "E").quit_process()
    source = PausedQemu(cluster, get_arguments(cluster))
    if access == "read":
        source.read_block()
    elif access == "write":
        source.write_block("O")
    if is_outdated:
        take_over_volume(cluster).quit_process()

    assert source.migrate_machine() == ("failed" if is_outdated else "completed")


def test_flush_waits_while_the_gateway_cannot_hear_of_a_takeover(cluster):
    create_volume(cluster)
    client = cluster.connect_client("v")
    client.write_blocks("O", 0, 1)
    isolate_gateway(cluster)
    take_over_volume(cluster).quit_process()

    cookie = client.handle.aio_flush()
    wait_until_stalled(cluster)
    end_partition()

    with pytest.raises(nbd.Error, match="EPERM"):
        client.wait_for_reply(cookie, HEAL_TIMEOUT)


def test_target_flushes_while_its_source_owns_the_volume(cluster):
    create_volume(cluster)
    source = start_writer(cluster, "O")
    target = cluster.connect_client("v", "gateway-2")
    source.write_block("N")
    target.read_data(0, 2)

    target.handle.flush()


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
