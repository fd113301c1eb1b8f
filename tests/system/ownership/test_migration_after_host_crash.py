"""A client that connects while the owner's gateway is silent is that owner's migration target only
if the owner flushes afterwards."""
import pytest

from harness import require_condition
from ownership_support import (HOLD_TIMEOUT, assert_outdated, create_volume, start_reader,
                               start_writer)


@pytest.mark.parametrize("does_host_return", [False, True], ids=["expiry", "release"])
def test_target_of_the_successor_writes(cluster, does_host_return):
    create_volume(cluster)
    first_machine = start_writer(cluster, "A")
    cluster.kill("gateway-1")
    first_machine.kill_process()

    source = start_reader(cluster, gateway="gateway-2")
    target = cluster.start_vm("v", "gateway-2")
    if does_host_return:
        cluster.start("gateway-1")
    require_condition(source.try_write("B", HOLD_TIMEOUT), f"source: output={source.output!r}")
    source.quit_process()

    assert target.try_write("C"), target.output


@pytest.mark.open_bug
def test_target_of_a_successor_that_has_not_read_writes(cluster):
    create_volume(cluster)
    first_machine = start_writer(cluster, "A")
    cluster.kill("gateway-1")
    first_machine.kill_process()

    source, target = (cluster.start_vm("v", "gateway-2") for _ in range(2))
    cluster.start("gateway-1")
    require_condition(source.try_write("B", HOLD_TIMEOUT), f"source: output={source.output!r}")
    source.quit_process()

    assert target.try_write("C"), target.output


def test_target_of_the_silent_owner_is_outdated_by_a_third_writer(cluster):
    create_volume(cluster)
    source = cluster.connect_client("v")
    source.write_blocks("A", 0, 1)
    cluster.pause("gateway-1")
    third_machine = start_reader(cluster, gateway="gateway-2")
    target = cluster.start_vm("v", "gateway-2")
    cluster.resume("gateway-1")
    source.handle.flush()
    source.handle.shutdown()

    third_machine.write_block("N")
    third_machine.quit_process()

    assert_outdated(target)
